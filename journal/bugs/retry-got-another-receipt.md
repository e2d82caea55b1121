# A retry got another file, or lost its warnings

The tester who checked the promises found these.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| record-5: a keyed export's retry had a later comment, and an accepted change was no longer tracked | Comments and acceptances were read in the present | The export's copy of the document forgets attributes that came after its stamp | `record_retried_export_is_another_file.py` |
| record-8: the retry of an `add_clause` without `base` had no `warnings` | They were worked out again only from a given `base` | Failing that, from the version that the change was made on | `record_retry_drops_its_warnings.py` |

**Cost.** Such a retry reads a past text, as one with `base` always did.
