# A comparison named nobody for the Ctrl-Z of a move

- **Found by** the tester of the core.
- **Showed:** both hunks had no `by`.
- **Cause:** only the moves between the two versions were looked at, and those that a step there names.
- **Fix:** also those that a Ctrl-Z or a redo there switches.
- **Test:** `core_comparison_names_nobody_for_an_undone_move.py`
- **Cost:** one more pass over the operations between the versions.
