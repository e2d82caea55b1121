# A sweep asks about runs begun after a server's return (K42)

- **Found by** a reviewer of the sweeps.
- **Showed:** a sweep began with a server off. Days of later work on that server were `unsure`, and `take` reverted them.
- **Cause:** only a resume recorded the survey after which all work is later.
- **Fix:** a record without a whole sighting is *open*, which its title shows in every summary. Each server that holds one records a sighting as soon as the silent peers are back, also after its own restart: `sweeps/bounds.rs`.
- **Tried first:** only the process that began the sweep watched. That ended with a restart or the caller's token, and a laptop did not watch.
- **Tests:** `a_sweep_leaves_the_runs_that_a_server_takes_after_its_return`, `a_sweep_leaves_later_runs_although_…`. The stories in `clocks.rs` no longer let a restart put a later run in doubt.
- **Cost:** while they wait, the record's holders dial the silent server. Each of them may then make a survey and add a sighting. Holders of e710879b keep the record and do not watch.
- **No fix is possible** for a run of the first seconds. The returning server may have taken it before it heard anyone, and only its own clock says when.
