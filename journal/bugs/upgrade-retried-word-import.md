# A retried Word import doubled its tracked changes during an upgrade

- **Found by** the tester of the operator's tools: `The Seller is not not liable.`
- **Cause.** A keyed create counts once because every peer makes the same bytes. The runs and comments of a file bear the number of the edit rules, which had risen, and their edits had gained claims.
- **Fix.** What comes in with a file keeps the old number. Where an edit needs a claim, as when one author retypes a part of another's word, the import itself differs from the old release's, so a retry there adds nothing to it.
- **Not chosen.** A new format level: no old peer could join or return after it. Leaving the claims out: a revert could then leave a number that nobody wrote.
- **Still open.** A file whose import differs, created under one key on both releases on both sides of a cut.
- **Test.** `upgrade_retried_word_import_doubles_tracked_words.py`.
