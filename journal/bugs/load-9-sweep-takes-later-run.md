# load-9: a sweep took back a run that was begun after its reply

Open. The reply no longer hides the risk, but the later run can still go.

**How it showed.** In one seed of the simulator, the reply named nobody as unreachable, and a resume took back a later run from a server with a slow clock.

**Cause.** From the code, and not traced in that seed: where work is dated ahead and its look-up fails, that date stays the bound, and nothing said so.

**Fix.** The reply names that document's silent replicas as `unreachable`, and is not `complete`. The later run can still be taken back, as api.md says for that case.

**Test.** `a_sweep_that_cannot_look_up_work_dated_ahead_names_a_peer_as_unreachable`.

**Cost.** Such a sweep has to be resumed.

**Second try.** A resume takes back a run that was begun after the reply: `a_sweep_that_cannot_look_up_work_dated_ahead_leaves_a_later_run_alone`, which is expected to fail.
