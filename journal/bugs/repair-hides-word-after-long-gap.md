# A repair hid a word that returned after a long stretch of hidden text

Found by the judge of generated drafting. The repairs of this release had caused it.

**Cause.** A place is read without the middle of a gap of over 192 hidden slots. Letters on the two sides of what is left out then seem to have been one word, and the repair hid a true word for it.

**Fix.** Before a repair is written at such a place, it is judged again with gaps of up to 768 slots read whole. Breaking the reading at the gap [had failed](words-fourth-round.md).

**Tests.** The two stories with a long gap in `retract-traffic/tests/stories.txt`, which were expected to fail before. Among 2,400 generated stories from seed 1,000, the same 18 fail with it and without.

**Limit.** A longer gap is still read in part, so the fault can show there. No story has reached one.

**The first limit was 8,192 slots.** The cost grows faster than the gap, so a revert after 5,000 rewrites of one number took 30 million steps, against 1 million after 500.
`repairing_costs_no_more_after_a_long_history_at_the_place` showed it. The generated stories were not counted again with the lower limit.
