# One key wrote its words twice, with no mark

known-5, 6 and 7. The tester of the known bugs showed them on real peers.

**How it showed.** A fee stood twice in the text, and `places` was empty. The key had gone to both copies of a keyed create, to a holder with an old disk, or to a second peer with another `base`.

**Cause.** When keys came to be agreed, the mark on copies was deleted along with the merging.

**Why the copies cannot be prevented.** Each case has a twin that the second peer cannot tell from it, and in which it has to write.

| Case | Its twin |
| --- | --- |
| B's disk is put back, A has the change and is cut off, and C never heard of it | B restarted at the time of that copy, and A died. One machine is dead, so the write must be saved. |
| The retry has another `base`, and the first try's peer is silent | That peer died before the first try reached it |
| Each side has three homes for a keyed create | The other side's machines are dead, and were never asked |

**Fix.** `review/doubled.rs` marks the edits of one key while several are in effect. It is a function of the changes, so all replicas mark alike. No copy is hidden, since a colleague's saved words may stand in either.
A returned Word file's key is on its record, so the runs that were signed with that are marked (`word_return_on_both_sides_of_a_cut_is_unmarked.py`).
The API says `why: "merged"` with `repeated: true`, because released Rust clients reject an unknown `why`.

**Tests.** `both_edits_stand_and_are_marked_if_a_caller_breaks_its_word`, and the scripts `known_key_on_both_copies_…`, `known_old_disk_gives_a_key_…` and `known_retry_with_a_new_base_…`. They demand one copy, or the mark on each.

**Cost.** `places` looks at each key that has copies.
