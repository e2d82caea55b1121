# load-9: a sweep took back a run that was begun after its reply

**How it showed.** In one seed of the simulator, the reply named nobody as unreachable, and a resume took back a later run from a server with a slow clock.

**Cause.** From the code, and not traced in that seed: where work is dated ahead and its look-up fails, that date stays the bound, and nothing said so.

**Fix.** The reply names that document's silent replicas as `unreachable`, and is not `complete`. The later run can still be taken back, as api.md says for that case.

**Test.** `a_sweep_that_cannot_look_up_work_dated_ahead_names_a_peer_as_unreachable`.

**Cost.** Such a sweep has to be resumed.

**Second try.** A resume takes back a run that was begun after the reply: `a_sweep_that_cannot_look_up_work_dated_ahead_leaves_a_later_run_alone`.

**Third try, and the fix.** The look-up is gone, with the first test above. A search by author now brings each copy's version, so a sweep knows what existed without a second
question, and a run that is dated ahead counts only if that version has it. There was a second way in: with a server silent the bound is the median clock, and a later run on a slow one
fell within it. The sweep now records the readings of clocks that are over 250 ms behind the median, and holds each peer's runs to its own.
Tests: the second above, and `a_sweep_that_missed_a_server_leaves_a_later_run_on_a_slow_clock_alone`.

It costs a version in each entry of such a search, a record (`r2`; `r1` is still read) for a sweep that meets a silent server and a slow clock, and `cut` in a sweep's step.
Nothing can order a later run on a slow peer that did not answer. A replica that lacks a head of the version, as when an unsaved edit was lost, goes by the dates.

**The other way round.** A sweep that was begun on a cut-off server with a slow clock took that clock for the median, and a resume said `complete` without work that had been saved before.
Now a sweep that hears from no more than half the servers records each clock that it read. A resume adds how far those are behind the median by then. Tests:
`a_sweep_that_is_begun_alone_on_a_slow_clock_takes_all_earlier_work_and_no_later` and `promise_sweep_on_slow_clock_misses_work.py`. If that clock is put right before the resume, or its
server is given up, nothing shows that it was slow, and the work is still left.

**Clocks that are set.** That correction also took later runs if a right clock was set back before the resume. Each peer now holds its wall clock against its steady one, and reports how
far it has been set and when last. A sweep that misses a server names a clock near the median as its witness, in its record or in its name (`s2`). While that process runs, it tells how long ago
the sweep began. That gives the cluster's time then, and what each silent server's clock read. A slow one's runs are held to that reading, or to the moment that its clock was last set or its
process began if that is later, since until then it may have been right. Tests: `stories/clocks.rs` in `retract-sim`. It costs about 20 bytes in each answer to a survey and 35 in such a name.

**Still open.** A steady clock does not outlast its process. If the witness restarts with its clock put right, nothing shows that it was slow. The start of the new process is a bound, but
using it would take later runs after every ordinary restart. A slow silent server that has restarted cannot show that it was slow before. Both have a story.
