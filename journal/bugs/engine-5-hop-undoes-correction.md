# engine-5: Enter undid a colleague's correction

A hop wrote up to 400 typed characters again, as new slots that a racing edit could not know of. A hop of several words or of a line is now a move,
so others' edits go along.

Test: `ending_a_line_before_hidden_text_keeps_a_racing_correction` in `tests/splices.rs`. Cost: three markers for each such hop.

Left: the one word that is being typed is still written again. Whoever deletes it between its last letter and the space after it, beside hidden text, loses
that race. The random tester showed it once in 2,735 histories. A move there would leave markers for a common key, and a hop cannot cross markers to come back.

**Second try.** The case that is left shows on real peers every time: `engine_hop_loses_racing_deletion.py`, marked as open. Ann types `new` before an agent's word, Bob deletes it as she types the space, and it stays.

**Third try: fixed for a deletion of the word.** A server that holds both the hop and the deletion deletes the new letters too, in a change of its own that needs the deletion (`retries/hops.rs`).
All servers write the same change. Test: `tests/hops.rs`, and the script has lost its mark.

Making every finished word a move failed. The next word could not cross the markers, and `misplaced` rose from 7 to 37 in 2,400 stories.

Cost: a server looks up the marks under each deletion that had not seen all earlier edits. A laptop shows the word until it hears from a server.

**Fourth try.** A deletion of a whole sentence or line was not followed, since it may be a cut, whose paste would not fetch letters outside its hole. It now is, and a paste takes the new letters
for the old ones in the cut. That also brings along a first word whose hop the paster had heard of. A revert of the deletion listed the old letters as not restored, and now looks at the new ones.
Tests: `the_word_goes_with_its_sentence_and_comes_along_if_that_is_pasted` and `a_revert_of_the_deletion_lists_only_what_stays_away`. The typed space stays, as any key that races a deletion does.

**A deletion in the hop's own run.** Seed 1075 of the engine's random histories left a deleted letter in the text. Its run had forked: one edit made the word hop, and the other deleted a letter of it.
Only pairs from two runs were followed. Now any concurrent pair is. Test: `a_deletion_follows_a_hop_of_its_own_run`. Cost: a server also checks the pairs within a run.

Seed 60 lost a letter after a Ctrl-Z of an earlier edit, with no hop. That is the repair of a word that nobody wrote, where a letter that is left over goes. A redo brings it back.

**A word that outlasted its edit.** Found by `phrases.rs`, once in 40,000 stories. One edit typed a word, and the next edit of that run made it hop. A revert of the first edit alone left the new letters, and did not list them.
They are now `not_removed`. Test: `a_word_that_a_hop_wrote_again_is_reported_when_it_outlasts_its_edit`. The word still stays: the hop is part of an edit that stands.
