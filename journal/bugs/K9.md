# K9: a word stayed if someone typed against it during a review, or beside a colleague

- **Found by** the judge of drafting.
- **Cause.** Each key was judged against the last thing that anyone else did, so claims on half-typed words were never released.
- **Fix.** `rules/rows.rs`. [The design](../rows-and-spaces.md) has the options and the cost. Some stories with two typists and a slip still fail.
- **Test.** The stories with `meanwhile` in `retract-traffic/tests/stories.txt`.
