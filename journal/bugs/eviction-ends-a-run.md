# Typists got `run_closed` when a document left memory or moved

- **Found by** the main job, at 25,000 edits a second on three servers of six cores. Thousands of keys failed with the default memory, and none with five times as much.
- **Cause.** The timer of an automatic run lived in the loaded document, so an eviction and a handover each ended the run first. A lane had 256 MiB, and a typist who
  had moved to another server no longer kept the document in memory where the run began. Both stories below fail that way on the code before.
- **Fix.** The timers stay when the document leaves memory, and bring it back when one is due. A server that hands its copy on ends nothing: the first home times every
  open automatic run whose origin no longer holds the document. That replaces the rule that closed such runs after 20 minutes, at the next load.
- **Memory.** The default is now a third of the peer's share of the machine. A lane may take what the others leave, and when all is taken, those over their even share evict.
  So no lane has to evict another's documents, which is what had spoken against a pool.
- **Not chosen.** Keeping such documents in memory would let typists overrun the budget. Having every home adopt the run writes three ends.
- **Tests:** `an_automatic_run_outlives_an_eviction_and_still_ends`, `an_automatic_run_outlives_a_change_of_holder_and_still_ends`.
