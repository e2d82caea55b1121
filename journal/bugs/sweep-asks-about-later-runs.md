# A sweep asks about runs begun after a server's return (K42)

- **Found by** a reviewer of the sweeps.
- **Showed:** a sweep began with a server off. Days of later work on that server were `unsure`, and `take` reverted them.
- **Cause:** only a resume recorded the survey after which all work is later.
- **Fix:** the server that began the sweep records one as soon as the silent servers are back.
- **Test:** `a_sweep_leaves_the_runs_that_a_server_takes_after_its_return`
- **Cost:** while it waits, dials to a silent server, and 32 KiB of its caller's memory.
- **Open:** the wait ends with that process or the caller's token, since no peer keeps a list of sweeps. Nothing tells a run of the first seconds from one that the server took while it was cut off.
