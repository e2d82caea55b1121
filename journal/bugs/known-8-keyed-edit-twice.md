# known-8: what others did to one copy of a keyed edit was lost

Fixed, but for the case on laptops at the end. Also load-3 and check-2.

**How it showed.** A keyed edit without `run` or `base` becomes a change on each peer that takes it. A lawyer corrected or deleted one
copy. After the heal the text read `of a valid invoice signed.`, or `sixtysixty-five`, or the deleted words were back. A revert or
Ctrl-Z of the withdrawn copy did nothing.

**Cause.** The copy with the greater name was withdrawn, whatever had been built on it.

**Fix.** `retract-text/src/retries/` has three steps, which servers take after each new change.

1. The copy that someone has built on stands, and of equals the later run's. The decision is a change in a run of its own, which nothing
   can revert, and it is changed if a correction of the other copy turns up.
2. If several copies were built on, each operation that names a withdrawn one is written again in its own run, with its characters, claims
   and links mapped to the copy that stands.
3. A revert or Ctrl-Z that holds a withdrawn copy also withdraws what stands for it, for as long as it holds.

All of that is plain operations of format 2, and pairs that earlier releases resolved are left as they are.

**Tests.** `tests::copies` in retract-text, whose last test types at random on three copies that hear of each other in any order (150
seeds). `known_keyed_edit_twice.py`, `load_keyed_edit_doubled.py`, `check_retry_brings_deleted_words_back.py`.

**Failed tries.** One change for both copies needs a run for each key and a required `base`. Two servers can write one operation again
differently, and treating those as copies of a key in turn doubled letters in 6 of 150 seeds: now the newest form stands. A decision that
used `Withdraw` was lifted by a redo of that copy, so it uses `Restates`. An aside that is written again is a change of its own, and counting it to the edit before it in
its chain gave a passage different names on equal replicas. It now names its edit by `Needs`.

**Cost.** Nothing in a document without copies. A new copy costs a pass over the operations since the first, and each operation that is written again is a change.

**Second try.** Random stories were played on two copies and on one change, and the texts compared: edits of several steps, moves, cuts and pastes, typing, Ctrl-Z,
reverts and choices. Three faults showed, and are fixed.

| Fault | Cause and fix | Test in `tests::copies` |
| --- | --- | --- |
| After a cut and a paste beside a withdrawn copy, `reconcile` wrote changes without end | A marker was written again after its old form, where it hung on its own soft space, and each was then written again for the other. It now goes before its old form. | `a_cut_and_paste_beside_each_copy_comes_to_an_end` |
| A revert with `keep` of the withdrawn copy removed the kept words | Its tie held spared edits too | `a_choice_to_keep_one_copy_keeps_the_edit` |
| What `original` had deleted came back, and what it had restored showed twice | Only edits were written again. A choice now gets a change that needs it, and says the same of what stands. | `what_the_choice_original_deleted_on_one_copy_stays_away`, `what_the_choice_original_restored_on_one_copy_shows_once` |

Carrying `Spares` over in that way failed: outside a run of edits, the format forbids `Needs` beside it. In 2 or 3 of 500 stories with both sides moving or
copying the same sentences, a later revert left them in another order or spacing than on one change. That was not reduced.

**Third try.** The five faults that were left are fixed, each with its test in `tests::copies`.

| Fault | Fix |
| --- | --- |
| A `keep` was lost when its edits were written again | A server writes a second `Spares` under the same `While`. It names the first by `Judges`, and is released when that ends. |
| Copies that differ at both ends were matched only at the ends | What lies between is compared by words |
| The withdrawn copy's run had no passages, and its revert no report | A scope takes in the stand-ins of its targets. A choice about one is written for both copies, and a `keep` releases a tie that raced it. |
| A redline showed a letter twice | In a lens, an operation is withdrawn once a later form of it is present |

Raising a level on the other copy as well would have been shorter, but would have changed a revert's `runs` and `whole`, and left reverts that came before the copies met without a report.
`choices_about_either_copy_come_to_what_they_would_on_one_change` holds nine ways of reviewing against one change. Cost: every replica now reads the keys of a document with copies as they arrive.

**Fourth try: laptops.** The promise checker failed T1 on three seeds of nine, each time in a read on the laptop, which held both copies and waited for a server to withdraw one.
A decision is a run of its own, and its author means nothing. So a laptop now writes it in its owner's name, which servers take already (`reconcile_as`). It also writes
operations again in its owner's runs. Servers treat its decision as they do each other's, and change it if they know better.
Tests: `a_laptop_shows_the_edit_once_with_no_server_in_reach`, `so_does_typing_on_laptops_that_merge_what_they_may`, `known_laptop_shows_both_copies.py`.

Two other ways were thought through and dropped. Holding the second copy back would hold back all that builds on it. Letting servers take changes in others' names
from a laptop needs them to replay what it knew, and one wrong refusal would strand all its later work.

Cost: one more small change for such a pair, unsaved until a server takes it. The owner then counts among the document's authors, as after setting its title.

**Still open, in `copies::open`.** If other people have corrected both copies, a laptop cannot write their edits again. The corrections of the withdrawn copy stand adrift there until a server answers.

**Two more ways for `copies::open`, worked out and not built.** A fix is possible, so this is no proof.

| The laptop writes the corrections in its owner's run | Why not |
| --- | --- |
| As text that needs the original edit, and so goes when a server writes that again | What the owner meanwhile types in it or deletes from it is lost or stranded for good. Today that is written again, and the fault ends when a server answers. |
| As a form of that edit, which a server then replaces | A form withdraws the edit for good, so a laptop could withdraw anyone's words under its owner's name. Servers would need a new check, and a new rule for a form in another run. |

**Fifth try: built, and not kept.** The laptop wrote each such correction in a run of its owner's, as an operation that needs the original and covers its text. It counted as a form of that edit but withdrew nothing,
so servers needed no new check, and they ended it when they wrote the true form. That gave the right text on the laptop, after a heal, after typing in the stand-in, and in the 150 seeds of typing on laptops.
At first a revert of the owner's run took the colleague's correction away for good. Leaving stand-ins out of ties cured that.

What remained comes with the method. The laptop's redlines gave the colleague's word to the owner, and called the colleague's passage contested by the owner. The owner's history kept an empty run that they never began.
So the words were in place and their authors wrong, and every server would have had to know a new kind of form for ever. Today's fault ends when a server answers.

**The redline of a correction that was written again.** Found by the author of that try, and it needs no laptop. Kim changed `valid` to `signed` on the withdrawn copy. Her passage said that nothing had stood there,
took in the agent's whole phrase, and was contested by the agent. Its choice `original` offered to delete that phrase. The text before a passage was what all its edits had seen, and her first form had not seen the copy that stands.
A passage is now read from the last forms of its edits, and without their earlier ones. Test: `a_correction_that_was_written_again_keeps_its_redline`. Cost: only reports change.

**Edits beside a withdrawn copy that need not be written again** had never seen the copy that stands, so their passage took it in and was contested. That showed for keys typed over the copy's end,
and for a deletion against its start. In a review, whoever saw one copy has now seen the one that stands, the decision for it, and the later forms of what they saw (`replaces_seen`).
A first try did that only in passages with a later form, and left 56 of 702 pairs of corrections wrong. Now none is.
Tests: `typing_over_the_end_of_a_withdrawn_copy_keeps_its_redline`, `so_does_a_deletion_against_its_start`. Cost: redlines, reports and what `original` drafts change only in documents with copies.
