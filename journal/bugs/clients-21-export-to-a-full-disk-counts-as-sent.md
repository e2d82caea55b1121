# clients-21

**Found** by the tester of the clients. An export to a full disk counted as sent.

**Cause.** The command only tried to make an empty file.

**Fix.** It first writes one of the export's size. If the real one still fails, it names the `--since` to repeat it with.

**Test.** `tests/bugs/client_export_to_a_full_disk_counts_as_sent.py`
