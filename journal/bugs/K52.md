# A run's card counted what Ctrl-Z had undone

- **Found by** the known issues.
- **Cause.** The counts added up all edits.
- **Fix.** Those that a Ctrl-Z holds are left out.
- **Test.** `known_card_counts_an_undone_cut.py`.
