# A table that was rewritten outside the Markdown view shifted its values

- **Found by** the tester of the clients. A dropped row left `Backups` in another row's last cell, and each later value one cell early.
- **Cause.** Lines were compared as flat text, unless the table kept its count of them.
- **Fix.** `layout/unlining.rs` finds each line's cell, and the comparison that Markdown tables have does the rest. See [the design](../word-cells-of-lines.md).
- **Found on the way.** A quote over several rows shifted values too. An empty cell of a table within a cell put a `|` into its neighbour, even if the view came back unchanged.
- **Test.** `word_some_plain_rewrite_shifts_a_value.py`.
