# operate-11: a token went to whoever had the port

**Cause.** The commands trusted `cluster.json`, which a killed `retract up` leaves behind.

**Fix.** They trust it only while the folder's lock is held.

**Not done.** Catching SIGHUP, which would end a cluster under `nohup`. The lock covers every way to die.

**Test.** `operate_token_goes_to_stale_port.py`.

**Second try.** A `retract mcp` that outlived its cluster did send its token to the old ports. A client of the local cluster now checks the lock and the
ports before each attempt (`Client::only_while`): `operate_mcp_outlives_cluster.py`.
