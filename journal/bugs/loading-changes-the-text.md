# A server that loaded a document changed its text

- **Found by** the testers of the core, of the operator's tools and of the record, in five scripts.
- **How it showed.** After a restart, a join, a new disk, a rebuild or a few idle minutes, joined paragraphs parted, blank lines came
  back, or an agent's saved and accepted edit was taken back in a reviewer's name.
- **Cause.** What had been judged was known only in memory, so old races and streams were judged again, against the present text.
- **Fix.** [A race is judged once](../judging-once.md), and a stream's edit by the text that its writer had.
- **Tests.** `retract-text/src/tests/loading.rs`, `retract-sync/tests/stories/reloading.rs`, and the simulator's last check.
- **Cost.** A repair may exceed the disk's queue by its few bytes. No format changes.
