# known-14: a forgotten connection hung a client

**Cause.** The health call went over a new connection, and vouched for the dead one.

**Fix.** In all three clients, an attempt with no byte of its reply 2 s after the peer's wait is given up, once in a call. Rust and Python drop their kept
connections too. `fetch` has no way to, but the abort closes that connection, and idle ones expire.

**Tests.** The "never answers" cases of `clients/retries.json`, `known_forgotten_connection.py`.

**Cost.** A request that rightly takes over 7 s is sent twice.
