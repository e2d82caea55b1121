# A sweep took or left the wrong edits (record-3, 6, 7, service-3, 9)

Fixed. The testers of the promises and of the service found them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A sparing sweep put a withdrawn `600 days` into the text | It left out a run that read as `accepted`, but cancelled its agent's revert | Only edits that are accepted and in effect are spared |
| It was `complete` without a saved edit that came late, and its retry took a later one | It spared edits, but counted its progress in runs | Each stretch of a partly accepted run is judged by itself |
| Its stranded first try took accepted work | A cut-off peer spared by its own acceptances | It waits while two machines of holders are unheard |
| A sweep of an intake agent rejected the other side's changes | A file's runs are signed by their importer | They are no part of that author's work |

**Tests.** `record_sparing_sweep_revives_a_withdrawn_edit.py`, `service_sparing_sweep_is_complete_too_soon.py`, `service_sparing_sweep_takes_later_edits.py`, `record_stranded_sweep_takes_accepted_work.py` and `record_sweep_changes_the_imported_text.py`.

**Cost.** An offline laptop or a cut-off server refuses `spare_accepted`. A file that a rogue agent imported must be taken back run by run.
