# engine-9: undoing the revert of an author lifted an earlier revert

**How it showed.** A run was taken back by `first` and `last`, and then its author. The undo of the second brought the run back.

**Cause.** Only runs reverted by ID were left out, and an undo lifts a span that names the same edits as its run.

**Fix.** A closed run whose edits are all held is left out. An open one has to be named, to hold its later edits. The revert then notes that it found it
held, and its undo leaves the earlier reverts alone.

**Test.** `engine_undo_lifts_other_revert.py`.

**Cost.** The note is a `Judges` effect in the revert, which changes no text. No new format.

**Second try.** A span, a part or the passages of an open or a closed run were taken back, then its author, with four undos in a row. Each gave the right text.
