# K3: `original` deleted someone's whole sentence

- **Found by** the judge of drafting.
- **Cause.** A sentence was spared only if the run had not edited in it, and the stop before it still showed.
- **Fix.** Neither matters now (`review/survey/mod.rs`). A sentence that is older than the passage can still lose words.
- **Test.** `retract-traffic/tests/stories.txt`.
