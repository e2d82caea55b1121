# Following `active_since` skipped saved changes

- **Found by** a tester, who followed the list while 300 documents were edited and two people typed in another.
- **Cause.** The second round, in `across/active.rs`, gave a busy document's newest `active_ms`. That could be later than a change elsewhere which came too late for the first round, so the next call began after that change.
- **Fix.** No `active_ms` is later than the moment before the first page was begun. A later change is then listed again. A call that waits, and has only such news, asks once more to avoid that. This relies on the servers' times agreeing, and was not tried with wrong clocks.
- **Test.** `across_active_since_skips_changes.py`.
