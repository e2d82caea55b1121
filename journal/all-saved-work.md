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

A run that was closed long before such a restart could be known to be whole, if servers stored which version they had when they last met. That is a write
for each of 60,000 documents, and was not built. A close proves nothing by itself: a peer that lacks the last edits can write it.

## What is left

- An offline laptop takes back a clause of its own run, as the API promises, although the run may have gone on at a server. The reply is 202, and now names the servers as `unreachable`.
- Above 64 servers, two silent servers that only a forgetful holder had seated are not allowed for. Such a cluster always has two machines out.
