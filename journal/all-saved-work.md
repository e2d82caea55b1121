# When a peer has all saved work

**Problem.** A revert by clause works out its passages from the edits that the peer holds, and `spare_accepted` its selection from
the acceptances. Both went on with one server silent, because a saved change is on two machines. Scripts on real peers showed two states in which the
second machine was no help: it was a laptop behind the same cut, or its disk had been put back. Each ended in `saved` and a wrong text.

Lists already allowed for both, by a rule of their own. Reverts, keyed retries and a laptop's check of closes each had a shorter one.

## The rule

A change is hidden only if each of its two machines is silent or may have forgotten it. `knowledge/saved.rs` lists the pairs, and every such caller asks there.

| Caller | Needs it | Why |
| --- | --- | --- |
| A revert by clause, and its dry run | Yes, with the laptops of the run's author | A laptop takes only its owner's edits |
| `spare_accepted`, in one document or a sweep | Yes, with every pin | Anyone can accept anywhere. A sweep's look and its undo no longer ask, since they take nothing. |
| "No such run", a keyed retry of an author's revert, a laptop's checked closes | Yes, without the survey below | They cannot wait for it, and err towards doubt |
| A run, an undo | No | They name the run, and take what arrives later too |
| A span, passages, a restore, a settlement, Ctrl-Z | No | They name changes or versions, which come with their ancestors |
| An author's revert, a plain sweep | No | They take whole runs, and say `unreachable` or are not `complete` |

## Options

**Whether a holder may have forgotten.** Only that holder knows whom it has not met since its start, and the request can be at another.

| Option | For | Against |
| --- | --- | --- |
| Only this peer's own list | One line | Wrong at the third home, which has run all along. A story shows it. |
| A survey, as for lists | No new message | A flood of the cluster, and 100 ms for stragglers, in each revert while a holder is dead |
| A field in the answer to a pull | Exact in time | The wire cannot tell a missing field from a short message, and `Absent` needs it too |
| **`Unmet` before each heartbeat** | No wait. A server that has met all sends nothing. | A holder of 0.6.0 does not say it. |

**Whether a silent laptop can have saved with the silent server.** It can only while another machine has stored their visit.

| Option | For | Against |
| --- | --- | --- |
| Any silent pin is a doubt | What `may_have_saved_apart` does | One dead server stops these reverts wherever a closed laptop has a pin |
| This peer's stored visitors | Free | The witness can be any server, also one behind the cut. A story shows it. |
| Visitors in each heartbeat | No wait | About 1 KB a beat at the firm's size, and only from neighbours |
| **A survey, `WhoVisits`** | Exact. It runs only with a server and a relevant laptop both silent. | It refuses if a second machine is silent anywhere, and below format level 2. |

**Order.** A doubt ends because the work has reached a holder, which may have answered already. The first sketch missed that. The holders are now asked again once a doubt has ended.

Only the chosen options were built. The others were judged from the code.

## What it costs

With every holder in reach, or one dead server alone, it is the one round trip that it was. With a dead server and a closed laptop, the survey adds 100 ms and its round trips.

These states now refuse, and did not before. In each, the peer sees just what it would see if work were hidden.

- A holder has restarted while another was dead. That lasts until the dead one returns or is given up.
- A laptop went silent together with its server, or is awaited after a holder's loss.
- A laptop reaches one home of three, and the run is its own.

## Runs that are known to be whole

**After a restart.** The first of those states refused even a run of last year, for as long as a machine was dead.

| Option | For | Against |
| --- | --- | --- |
| Trust the close | Free | A holder on an old disk can write it without the last edits. A story shows it. |
| Store when all were last in touch, and compare that with the close's date | One number | Dates come from any peer's wall clock, which may be an hour off |
| A checked version of each document, stored at each change, as on a laptop | Exact | About 2.5 MB for 60,000 documents, twice a second |
| **The same in memory, stored when a neighbour goes silent and every ten minutes** | No write in an edit's way. An old disk has an old, true record. | Some megabytes of memory. After a power cut of all machines, the last ten minutes' runs are refused. |

A server looks at 256 documents twice a second. It counts a version as checked once every holder has been heard 4 s later, and says that it is not behind.
That is stricter than a laptop's check: a holder that lacks the close could still take an edit, and save it with one that then forgets. The sizes are estimates.

**On an offline laptop.** It took back a clause of any run whose last edit it had made, although the run could have gone on at a server. That was a part.

| Option | For | Against |
| --- | --- | --- |
| The revert names the clause, and takes later edits in it too | Never refuses | A new kind of target in the engine and its formats. Not built. |
| Allow a run whose opening is unsaved | Survives a restart | A server can have the opening, with its receipt lost |
| Store which runs began offline | Survives a restart | Untrue on a disk that is put back, or after a crash just as a link comes up |
| **Remember in memory what was signed since the last link** | Exact | Refuses after a restart while offline |

Only the chosen options were built.

## What is left

- `spare_accepted` is still refused after a restart while a holder is dead. Any run, however old, can have been accepted in the last moment before.
- So is a clause of a run that was open when the holder died, or began later. Nobody can tell a dead holder from one that only the restarted one could reach.
- A laptop that reaches one home of three cannot ask that home to ask the others. The refusal says to send the request to a server.
- Above 64 machines, two silent servers that only a forgetful holder had seated are allowed for [only near the document](bugs/large-cluster-overlooks-forgotten-holders.md).
