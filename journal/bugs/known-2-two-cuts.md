# known-2: a line that two people cut was doubled

Also revert-3, check-4 and editor-5. A paste withdrew only its own cut. With another's cut still hiding the text, it wrote a copy, which no revert reached.

A paste that has seen such cuts now releases them and their claims, and is a move (`rules/rivals.rs`). The other's later paste moves the text on, and says `adjusted`.
A rival may have cut blanks beside the text too, which stay deleted.

Test: `two_cuts_of_one_line_give_one_line_that_keeps_its_authors` in `tests/pastes.rs`. In `a_line_that_two_have_cut_is_pasted_whole_and_shows_once` both pastes are now moves, so the
other one's place wins. That test now also requires that the loser is listed, and that a revert reaches the line.

Left: if the two cuts differ in their words and both are pasted, both texts show. Releasing such a rival was tried, and brought back words that it had deleted and the paster never had.
With three people who all move lines, 3 of 4,000 random histories doubled a line even so. Cost: none to speak of.

**Second try.** Two natural cases still doubled a line, and are fixed. If one person cut a line and another cut it with its neighbours, the second paste was a copy, because the first had moved
a part of its cut. It now fetches each line from where it is. And a rival's cut may now also hold words that are deleted anyway, as when the paster had corrected the line.
Tests: `a_line_shows_once_when_two_cuts_that_differ_are_both_pasted` (every pair of ranges of four lines, in six orders) and `a_line_that_one_of_two_cutters_had_corrected_shows_once`.

Still open, as `known_cut_of_corrected_line_doubles.py`: the other cut holds a word that the paster never had, and the paster has not seen its paste.
It is a copy. The three doublings in 1,500 histories with three movers were all of this kind. Releasing that cut would cure it, but would bring back a word that its own author may have meant to delete.

**It can fail CI.** `prose_stays_right_through_a_split_a_pause_and_a_kill` failed 1 run of 24 on a busy machine. Two people had cut one line 20 ms apart, and one's text had a
correction that the other's lacked, so a paste became a copy and its words went to the paster. That is the open case above.

**Third try: fixed.** Any other cut of the text now yields, whether or not it raced, unless it has enough left to be pasted by itself.

| The other cut also holds | The paste |
| --- | --- |
| Words inside this one, or beside it and new to it | Brings them along, as it does any change that raced the cut |
| Scraps that the paster had and left, such as a clause number | Deletes them again until that cut is pasted or undone. They used to be blanks only, and went for good. |

With all three writers of `tests/letters.rs` moving lines, three more ways to a copy showed. A line was cut again after a paste had overruled the first cut. A cut spanned text that others had
since parted: each piece is now fetched from where it is. And a line typed at the cut's start was taken for the start of the hole after a move had taken it away.
After that, no paste in 15,000 histories without reverts was written as a copy.

Tests: `a_line_that_one_of_two_cutters_had_corrected_shows_once` and `a_sentence_shows_once_when_one_of_two_cutters_takes_its_number_too`.
The judge of `letters.rs` changed in two ways. All of a deleted line may come back with another's paste of it, since a deletion cannot be told from a cut. A few words that end no line count as typed again.

Cost: someone who corrects a line and then deletes it sees the correction come back with a colleague's paste of that line. A revert of only the overruled cut, and not of its run, leaves its scraps deleted.

**Fourth try: three cutters, and reverts of an overruled cut.**

- Two people cut a sentence, and a third its section. The larger cut had enough left to be pasted, so it did not yield, and each paste that had seen it was a copy. 297 of 12,000 random races doubled text.
  Now every cut yields, and the rest of its line counts as scraps. Its claims on those stay. What deletes scraps yields in turn to a paste of them, which was the last failure in 3,000. None of 12,000 races fails.
- The scraps were deleted again by an operation that needed only the opening of the cutter's run. A revert of a span left that in effect, a redo did not bring it back, and the cutter's redline had no passage for them.
  They are now tied to the cut as a stand-in is to a withdrawn copy: a revert or a Ctrl-Z withdraws that operation while it holds, a server does so where one raced the paste, and a `keep` spares it.
  Redlines and reports read it as the cut.
- Scraps in front of the sentence travelled with it, as hidden text does. They now stay.

Keeping the need for the opening beside the tie failed: a `keep` that raced the paste was lost. Tying only a deletion that is in effect failed too, as the author of the fix found:
the scraps went again when a paste that had been taken back returned (`what_a_revert_of_a_cut_gave_back_stays_when_the_paste_that_overruled_it_returns`).

Tests: `every_sentence_shows_once_when_three_cut_and_paste_at_once`, `taking_back_only_an_overruled_cut_gives_back_what_was_not_pasted` and
`an_overruled_deletion_goes_on_keeping_away_the_originals_in_what_was_not_pasted`.

Cost: two who paste different sentences of a line that a third has deleted, unaware of each other, each delete the other's again. Both then stay deleted, as they would had neither heard of the deletion.
A laptop shows a revert that raced a paste without its scraps until it hears from a server.

**The judge of `letters.rs`** had let any cut letter, and all of a deleted line with one, show again. It now lets a deleted letter show only if someone pasted text of that very deletion after hearing of it.

**Still open, in `pastes::open`.** That case: a line that is deleted while it moves shows, with its deleter's corrections, if the deletion reaches the mover between the cut and the paste. No fix is possible
under the other rules. Up to that paste the history is the same as that of two cuts, where the paste must show, and it brings along what others changed.

The proof in full. Take two histories. In one Lee deletes the line, in the other he cuts it and will paste later. In both Kim cuts it, receives Lee's change and pastes. A cut and a deletion are the same change, so her
replica holds the same bytes in both and must write the same paste. If that paste hides the line, her edit shows nothing, and in the second history the line is in no text until Lee pastes, which he may never do.
That breaks the rule that what a person types is theirs. Hiding it later, once Lee has not pasted, would make the text depend on time or on his unrelated keys, and would delete what Kim has since corrected.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.
