# The undo of `original` left a correction away, and no report said so

- **Found by** the fuzzer of the tester of the engine's fixes, in 36 of 1,000 documents. It needs no race.
- **Showed:** `30`, an agent's `45`, a lawyer's `67`. A reviewer chooses `original`, someone makes the `30` into `90`, and the revert is undone. The text stays `90`,
  as rule 4 says, but the lawyer's `67` was in no report.
- **Cause:** a report looked only at what the reverted edits wrote and deleted, and not at what its choices had deleted.
- **Fix:** `Scene::lost_corrections` lists such words as `not_restored`.
- **Test:** `a_correction_that_does_not_return_with_the_undo_of_original_is_listed`
- **Cost:** a report reads the run's choices once more.
