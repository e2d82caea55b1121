# A sweep's `take` or `leave` also settled work that it had not listed

- **Found by** the simulator, in seed 250.
- **Showed:** a resume of 20 ms listed one document's unsure work, and another document as `pending`. The reviewer answered `leave`, and the second document's unsure run stayed too.
  The same went for work that a returning server brought between the list and the answer, and for documents that the reviewer could not read.
- **Cause:** an answer was recorded with a fresh survey of all documents, and did not name what was read.
- **Fix:** a reply lists unsure work only once every document has reported. It then has a `preview`, which is its survey of the documents that listed some. An answer with that as `previewed`
  is recorded with it in place of a fresh one. The editor sends it, and the command prints it. No answer covers a document that its sender cannot read.
  An answer without `previewed` still means all that is unsure when it arrives, as in 0.5.0, since it says nothing of what was read.
- **What the first fix missed,** found by the tester of the fixes: a run that was open and empty was in the survey but in no list, and was settled with its later edits. An answer now covers a run only if it had its first edit (`fixes_sweep_answer_settles_an_unlisted_run.py`).
- **Not chosen:** recording each list in the sweep's record. A read would write, and the retry of an answer would settle what its lost reply had listed.
- **Tried in vain:** making the simulator's reviewer wait, and then letting its judge take either outcome. Both hid the bug, and both are gone.
- **Tests:** `no_reply_lists_a_part_of_what_an_answer_settles` and the two stories after it, seed 250, and `sweep_answer_is_followed_in_a_mixed_cluster.py`.
- **Cost:** a reply that runs out of time lists no unsure work. An answer writes two sightings. A peer of 0.5.0 follows a recorded answer, but refuses a resume with `previewed`.
