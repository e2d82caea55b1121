# engine-5: Enter undid a colleague's correction

A hop wrote up to 400 typed characters again, as new slots that a racing edit could not know of. A hop of several words or of a line is now a move,
so others' edits go along.

Test: `ending_a_line_before_hidden_text_keeps_a_racing_correction` in `tests/splices.rs`. Cost: three markers for each such hop.

Left: the one word that is being typed is still written again. Whoever deletes it between its last letter and the space after it, beside hidden text, loses
that race. The random tester showed it once in 2,735 histories. A move there would leave markers for a common key, and a hop cannot cross markers to come back.

**Second try.** The case that is left shows on real peers every time: `engine_hop_loses_racing_deletion.py`, marked as open. Ann types `new` before an agent's word, Bob deletes it as she types the space, and it stays.
