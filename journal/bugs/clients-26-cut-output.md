# clients-26

**Found** by the tester of the clients. `export -` to a full disk exited with 0.

**Cause.** Standard output was never flushed.

**Fix.** It is.

**Test.** `tests/bugs/client_export_to_output_hides_a_full_disk.py`
