# A walled person read reviewers' reasons by importing a file again

- **Found by** a tester of sign-in and walls.
- **How it showed.** She ran her old `retract import` again. The receipt described the file's runs as they were by then, with
  the reasons of later reverts. The log's line named no document.
- **Cause.** A create read the document for its receipt without asking for the caller's rights, which only a repeat can lack.
- **Fix.** The receipt has runs only for a caller who may read. The log's line names the document.
- **Test.** `firm_walled_importer_reads_reviewers_reasons.py`.
- **Cost.** None.
