# A choice or a settlement can form a word

Fixed for sentences that `original` joined. Open for `keep`, and for a space that the fix leaves. Found by the judge of generated drafting, with `choices`, `settling` and `reviewers`. [testing.md](../../docs/testing.md#generated-drafting) has the count.

**How it shows.** `original` gave `455.Change`, and the settlement `keep` gives `Safety -except`. The preview shows the same text.

**Cause of the first.** A writer erased their sentence and typed on with another, so the two lie in one row. `original` brings back the first and spares the second. It parted words with soft spaces alone, which never show inside a row.

**Fix.** There it now writes a plain space, which goes with the choice (`Rewrite::parting_rows`). It hides nothing. `original` can still join a value to a word that is no whole sentence, as in `8.8%31.5%`, seed 77001108.

**Compared** on 3,200 new stories with every ingredient, from seeds 77,000,000 and 88,000,000. Three formed words went, and no count rose.

**The fix can leave a space.** A tester of it found that the space stays when the spared sentence is reverted later, since it goes only with the choice.
`Incur 246. Defect 717. Tail` becomes `Incur 246.  Tail`, or the line ends in a space. All 92 such stories among 500 showed it. No other text differed, and undo and redo are exact.
Before the fix they had no extra space, but showed `246.Defect`, so the fix stays. No repair was tried. `review_original_leaves_its_space.py` is marked as open.

**Cause of the second,** by reading only. `keep` brings a passage's edits back into text that has changed around them, with scraps of a race as they stood. A revert's repairs judge only its plain result.

**No fix was tried for that.** A repair would have to hide letters that someone typed, and agree with every outcome that `places` shows.

**Tests.** The last two stories with `try choices` in `retract-traffic/tests/stories.txt`, and `the_settlement_keep_leaves_no_hyphen_apart_from_its_word` in `open.rs` beside it, marked as open.

**Open: two values are joined.** A lawyer erases `vendor 8.8%` key by key, types `31.5%`, and then replaces that and the next word. An agent had deleted the word after those.
`original` for the agent's run gives `Escrow vendor 8.8%31.5% infringe respond.` The fix above parts only a spared sentence from what returns. The cause was not traced further, and no fix was tried.
`review_original_joins_two_values.py` plays that story on real peers, and is marked as open.
