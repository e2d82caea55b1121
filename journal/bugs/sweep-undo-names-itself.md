# A sweep's undo named itself as a revert to undo

**How it showed.** A tester of the core took back all passages of an open run, swept its author, and undid the sweep. The undo was `failed` on every repeat, and
advised undoing that very undo. The run's `reverted_by` listed the undo too. Release 099a588 did the same.

**Cause.** `reverted` of a revert or an undo says that its edits stand taken back, by anyone. Three places took that for "this one holds them", and so counted an undo whose edits others hold.

**Fix.** `RevertInfo::is_standing` also asks whether the step took anything back, and all three use it. The document is now `restored`, and the earlier revert of its passages stays.

**Test.** `sweep_undo_names_itself.py`.

**Cost.** None.
