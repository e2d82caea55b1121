# A formed word has no mark at the end of a long history

Open, and not reduced. It breaks R8.

**How it shows.** At fa1e3b8, seeds 5 and 7303 of the black-box checker each ended with two words run together, as in `weyiturxhiwibewx`, and no `merged` mark in the whole document. Two edits had raced across a cut.
Nobody settled the word, and in seed 5 its halves still had two writers. Thousands of later edits and reverts had changed its neighbours.

**Tried.** The same race in a new document is marked. Several thousand short random sequels, with edits beside the word, reverts and undos, all kept the mark. The documents themselves were not kept.
So there is no test. Three more runs that kept their backups did not show it.
