# K3: `original` deleted someone's whole sentence

- **Found by** the judge of drafting.
- **Cause.** A sentence was spared only if the run had not edited in it, and the stop before it still showed.
- **Fix.** Neither matters now (`review/survey/mod.rs`). Nor does a second passage inside the sentence, which had cut the reading short, or a word in small letters at its start.
  A sentence that someone has joined to the passage's own still counts as a correction.
- **Test.** `retract-traffic/tests/stories.txt`.
