# Part of an original returns in an aged clause

- **Found by** the load generator, twice and under overload, so overload was suspected.
- **Showed:** an agent replaces `from advance` with `have been`, a lawyer overwrites `have`, and the revert gives `from subject been`.
  With runs of 500 edits for four minutes (`LOAD_FLAGS="--run-edits 500 --agent-share 0.6" compare/main-job`), 79 of 4,443 reviews were wrong. The peers' folders held the histories.
- **Cause:** age, and not load. Earlier runs had left over 40 stretches of hidden text between `from` and `advance`. `Site::extend` ended there, although one edit had
  deleted both words, so the lawyer's claim covered only the nearer. Neither `MENDING_STEPS` nor the meter had a part in it.
- **Fix:** the bound on what is passed does not count inside a cut. The bound on the whole site still does.
- **Test:** `retract-bench/src/load/plan/aged.rs` plays the main job's runs on the engine, 40 in one clause. 7 of its 120 reverts were wrong before, and none is now.
  Nor is any of 1,060 more, with up to 150 runs in a clause.
- **Cost:** an edit beside such a cut reads the hidden text inside it. Not measured by itself.
