# user-15: a made write was reported as not made

Also Python's counting every `SSLError` as not sent.

**Cause.** The retry loops reported the last attempt alone, where that ended in a refused connection, a web page or, in Rust, any refusal.

**Fix.** Every error of a write carries the doubt of its earlier attempts. Rust has `Error::Uncertain` for that. The commands and MCP report it as `unavailable`,
since any 4xx code promises that nothing was written. In Python only a distrusted certificate counts as not sent.

**Tests.** The cases of `clients/retries.json` with `uncertain`, in all three clients. `user_failure_hides_made_write.py`.

**Cost.** A Rust program that matches on every variant of `Error` needs one more arm.
