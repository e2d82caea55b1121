# operate-11: a token went to whoever had the port

**Cause.** The commands trusted `cluster.json`, which a killed `retract up` leaves behind.

**Fix.** They trust it only while the folder's lock is held.

**Not done.** Catching SIGHUP, which would end a cluster under `nohup`. The lock covers every way to die. A `retract mcp` that outlives its cluster still calls the old ports.

**Test.** `operate_token_goes_to_stale_port.py`.
