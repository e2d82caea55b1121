# The bug scripts under pytest, and CI's time

**The problem.** 700 scripts started peers through five helpers, each with its own command line, `until` and `need`, and two wrote their own WebSocket client. A runner of our own repeated pytest-xdist.
CI took 29 minutes, and when it failed, the end of its log did not say in which test.

**What changed.**

- `_cluster.Peer` is the one place that builds a peer's command line, beside `retract up`. `_live.py` is on the `websockets` package's protocol without I/O, since some scripts need a socket that does not read.
  A program rewrote the imports, and about thirty scripts were mended by hand. No verdict changed. Set-ups now all wait 30 s for Safe, where some waited 20.
- pytest collects each script as one test, and an open bug is a strict `xfail`. The scripts stay processes: they patch their helpers, fork and set limits, so as functions they would disturb each other.
- Three scripts were marked "shows sometimes", so they could not fail. Each judged a time. They now run only when named.
- `./test quick` chose packages with other features than a whole build, so it built tokio and all above it again. It now adds the three packages that bring those features.
- CI runs Rust's test programs three at a time, and no longer waits for the long histories or the planted bugs before the scripts.

**Not taken.** xdist's groups could limit the scripts that need much memory, but a group runs in turn, and one script takes seven minutes. Locks do it instead.
