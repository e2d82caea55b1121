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

**Restarts.** A steady clock does not outlast its process, so a restart made a sweep say `complete` without earlier work, or take a later run. A tester of the core also found that a sweep
which is begun alone on a *fast* clock took later runs, as did one that met a run from a slow laptop. The author of the fix found that earlier work on a fast silent server was left.

A run is now earlier, later or *in doubt* (`sweeps/clocks.rs`). One in doubt stays, its document is `failed` with its name, and the sweep is not `complete`. Three kinds of evidence keep that rare:

- The top 24 bits of a signature's nonce are a mark of the process, and of how often its clock had been set. A run with the present mark is dated by the clock that answers now.
- If a clock was last set before the sweep, all that it dated under another mark is earlier. If it was set after, all under the present mark is later.
- A change that has seen one of the sweep's reverts is later, whatever its date.

Where most servers answered, the median stands in for a witness that has restarted. Where few did, the sweep began between the witness's reading and the start of its new process.

A first form looked for doubt only among the runs that the sweep's revert had not seen, and so never found any after a pass that had written one. A part now counts as having dealt only with the runs that it names.

Tests: `stories/clocks.rs`, and `sweep_on_fast_clock_takes_later_run.py`. The story in which the lone witness is put right with a restart wanted the earlier run taken. Nothing tells it from a later
run beside a right clock that restarts, so it now wants the run named and the sweep incomplete.

Cost: a nonce has 40 random bits, not 64. About 4 more bytes in each answer to a survey. If a sweep is begun where few servers answer and that peer restarts, the author's runs in between are in doubt although all clocks are right.
If it is given up, so are all later ones.

A breaker found that a sweep from an offline laptop was never complete on a server, which cannot read that clock and so doubted every later run. There the laptop's clock is now believed.
Test: `a_sweep_that_is_begun_on_an_offline_laptop_is_completed_on_a_server`.

**A slow laptop.** That left earlier work if the laptop was slow. A server now tells a laptop the time when their link comes up, in one small message (`Clock`), and the laptop's sweep records how far it was behind.
On a server, runs within that lag are in doubt. They are not taken, since the server that told the time may have been fast. A resume on the laptop settles them.
Test: `a_server_names_earlier_work_that_a_slow_offline_laptops_sweep_leaves_in_doubt`, which replaces a story that wanted the server to take the run.

**A fast server that is put right with a restart.** A breaker found that earlier work on it stayed. A run that bears an earlier mark of its peer's, and is dated after the present process or setting began, had a fast clock, and is now in doubt.
Right clocks give no such run. Tests: `sweep_misses_work_of_fast_clock_put_right.py` and `a_sweep_names_earlier_work_on_a_fast_server_that_is_put_right_with_a_restart`.
Cost: some 20 bytes a server, for at most 64, in each step of a sweep that missed a server and meets later work.

**What was left.** Earlier work stayed if the slow laptop has met no server since its process began, or if the fast server's last restart came after the run's date. All that the resume then sees is the same as with right clocks and a later run.
It would take clock readings that are kept on disk. A later run is taken if its clock was slow and nothing that answers shows it: the server was put right with a restart, or it is a laptop, and the run has seen no revert of the sweep's.
Doubting every run of a restarted server would keep a sweep from finishing after any crash. Each has a story.

**A laptop that was slow and is put right.** A tester of the fix found that its offline sweep was never complete on a server, which doubted every later run within the old error. A setting forward looks like a sleep,
so the lag stood until the next link came up. A laptop whose clock has been set forward now asks for the time again with each beat, until a server answers. Cost: two small messages a link after such a setting.
Test: `a_sweep_is_completed_on_a_server_if_the_laptops_clock_was_put_right_while_it_was_linked`. It stays open for a clock that is put right offline, which the laptop cannot tell from a sleep:
`a_sweep_is_completed_on_a_server_if_the_laptops_clock_was_put_right_offline`. No text is wrong then.

**The witness is gone, and so is that lag.** Every try above worked out a clock's past at the resume, from what a running process remembered. So each restart, drained server or laptop was a new hole.
Causal order cannot replace clocks, since a run across a cut is concurrent with the sweep either way. Now the error is written down when it can be seen:

- The cluster's time is the servers' median. A peer learns it on each new link, and keeps it by its steady clock while it is cut off.
- If its wall clock is off, it writes a note, which spreads and is stored with the revocations. A laptop sends its own to a server.
- After a step of its clock it notes bounds at once, and the exact error when it next meets a server. That also tells a sleep from a setting.
- A sweep's name has one date. A replica corrects that and each run's by the notes. Within half a second of the sweep, the survey's readings still decide.
- The first pass takes all that its survey found, so that no note can make it miss saved work.

Two other forms were weighed. Dating every run by the cluster's time needs the same notes for a peer that starts while it is cut off. A time that never goes back would have every right clock write a note at each start, for ever, after one fast clock.

Tests: the six stories in `stories/clocks.rs` that were open pass, and the five that accepted a run in doubt now want the right answer. Three are new.

Cost: two small messages on each new link to a server, and every 30 s with a few neighbours. A note is about 80 bytes on every peer for good. Right clocks write none, but for two when a server starts with nobody in reach.
A sweep's name is about 35 characters longer, and each step carries a version. If most servers' clocks are set back, runs in the repeated time can be in doubt on a resume.

**No fix is possible for one case.** A peer is cut off, starts, takes a run, and starts again before it meets a server. In one history its clock is right, and the run came before the sweep. In the other it is slow during that one
process, and the run came after. Its disk and every message are the same. The same holds for a fast clock, unless the heal comes before the run's date, and for a sweep that is begun in such a process. Doubting every such date would keep a sweep from completing
whenever a laptop with a right clock was started offline and shut down. Test: `a_sweep_leaves_a_later_run_that_a_slow_server_dated_between_two_restarts_while_it_was_cut_off`.

**A lost disk.** A tester of that fix found that a server on a new or an old disk numbers its notes again before it hears of its former ones. Those then passed for later, and all that it dated for long past.
A note now names the mark of the last one that its writer knew, and only that puts marks in order. Tests: `a_server_that_loses_its_disk_is_not_judged_by_the_notes_of_its_former_clocks` and `sweep_misjudges_clock_after_lost_disk.py`.

**A suspended server.** The same tester found that a server which woke cut off told a laptop the time that its steady clock had kept, as if exact. The laptop noted its right clock as fast. A server now tells bounds,
which count only where nobody has kept the time, and a laptop keeps its own as a server does. Such a server also dated a revocation at the earliest bound, and marked earlier work for good. It now leaves runs
that had begun by then until it has learnt the time. Test: `sweep_misjudges_clock_of_suspended_server.py`, with both cases.

**Two clocks and no witness.** Two servers that had restarted without the third took the faster clock for right, and a revocation seemed to lie ahead. They now go by what their earlier notes both allow.
Failing that, the guess is widened so that the clock may be right. Test: `revoked_run_escapes_by_a_guessed_clock.py`, which showed it in 5 of 40 runs.

**A run that was restored since.** Where a run stood reverted when the sweep began, the sweep wrote nothing, so nothing showed that a later undo came after it. A retry then took the run back again. Such an undo is now judged by its date.
The author's own undo of their own later revert spares nothing. Tests: `a_retry_leaves_a_run_that_was_taken_back_before_the_sweep_and_restored_since` and `an_author_does_not_escape_a_resume_by_reverting_a_run_and_undoing_that`.
