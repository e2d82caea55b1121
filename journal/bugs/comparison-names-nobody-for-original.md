# A comparison named nobody for a line that `original` brought back

- **Found by** the tester of the core.
- **Showed:** a hunk had no `by` after `original`, the settlement `restore`, or an undo of either.
- **Cause:** a step was credited only with the edits that it turned. These show or hide text by effects of their own.
- **Fix:** a hunk that has no other cause names the steps whose own effects, or those of another step on the same edits, touch its characters.
- **Test:** `reviewing_comparison_names_nobody_for_original.py`
- **Cost:** one more pass over the steps between, only if a hunk has no other cause.
- **Not done:** A hunk that has another cause too names only that.
