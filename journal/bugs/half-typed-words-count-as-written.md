# A half-typed word counted as written, and a finished one did not

Found by the judge of generated drafting: seeds 71000384, 71001932, 71002723, 71002828 and 93000039 for choices, and 71000065, 71000190, 72000563 and 72000590 for marks.

**How it showed.** `keep` cut `decide` to `de`, and `original` made `promencumber` of `encumber`. `withholdIntend` and `defend.Seat` had no mark.

**Cause and fix.** [Which words someone wrote](../words-by-their-own-rows.md).

Stretching old stories found one more. The `,000` of a number had no mark after a racing overwrite of over 400 characters, since its page was not read as far as the number.

**Tests.** `keep-cuts-no-word-that-was-typed-amid-a-colleagues-keys` and its neighbours in `retract-traffic/tests/stories/passing`, all of `marked` beside that, and
`digits_that_a_long_overwrite_has_parted_from_their_number_are_marked`.
