# A revert by clause was applied in part, and a sparing one took accepted work

**Found by** a tester, on real peers with a cut and with a disk that was put back.

**How it showed.** The reply said `saved` with an empty report. After the heal, two of the run's three edits still showed, or an accepted edit was gone.

**Cause.** `has_all_saved` let one server be silent. It ignored laptops, and holders that had restarted and not met that server.

**Fix.** One rule for all such callers, in `knowledge/saved.rs`. See [all-saved-work.md](../all-saved-work.md), also for the cost.

**Tests.** The simulator's `stories/all_saved.rs`, and `operate_new_disk_halves_clause_revert.py`.
