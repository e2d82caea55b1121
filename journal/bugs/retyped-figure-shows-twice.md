# After 88 retypings of a figure, a revert showed two

**How it showed.** A tester of reverts had lawyers retype one figure in turn. Reverting the 87th gave `13256 13182`.

**Cause.** The new figure was placed away from the one that it replaced, so it held nothing. The end of the cut was looked for from the start of the gap, for 512 breaks. With that mended it failed
at the 130th: each round leaves a soft space, and 128 of those were taken for the rest of a hidden word.

**Fix.** The search starts at the last key's own cut, and a soft space after a cut ends it.

**Test.** `a_figure_stays_away_however_often_it_was_retyped`, for 200 rounds.

**Cost.** None.
