# Telling a busy peer from a dead one

## The problem

To lose no more than 250 ms to a silent machine, a client has to leave it after about 200. On 50 machines at 50,000 edits a second,
clients that did so threw the hottest document into 21,000 reconnections before any machine had failed, and 5% of the edits were
never saved. The real clients were safe only by being slow: the editor waited 2.5 s, and the Rust session 2.

It repeats on one machine. Three peers share one core, 190 authors make 14,000 edits a second, a third of them in one document with
200,000 edits of history, and all peers are stopped for 400 ms. Clients leave when an answer takes 200 ms, and never back off.

| Peers | Reconnections | Edits that failed | p99 in the seconds after the stop, ms |
| --- | --: | --: | --- |
| 8e3022c | 8,135 | 67% | never |
| 11e5716 | 185 | 0 | 721, 71, 82, 54 |

That is one run of each. At 5,000 edits a second the old peers recovered too, so the storm needs a peer with little time to spare.

## What fed it

Moving cost the cluster more than staying. A welcome spelt out the whole text. And a resent edit of several splices, which is what a
client has after a pause, was rehearsed on a copy of the whole document in case it was a repeat. I found that by reading, not in a
profile. The engine has since learnt to recognise such a repeat without a copy.

## What changed

The second row has these changes to the peer, and also a cheaper loop. I did not measure them apart.

- **Newcomers queue.** Welcomes and a returning client's first requests share one account, which rests for as long as it has run.
  Those who stayed keep half of the loop.
- **`since` waits 30 ms for its version.** A client's last peer is usually a moment ahead of the next, which made the welcome fall
  back on the whole text just when many moved.
- **A peer that holds a request up says so,** with a `pong` every 50 ms.

The clients changed too. They count only silence, since any frame shows that the peer lives. Their limit starts at 200 ms, becomes
three times any silence that ended, and doubles with each move. A fixed limit cannot do both jobs, and a limit from the round trip
alone would not notice a peer that stalls (both reasoned).

Refusing newcomers with a time to come back was not built. A refused client goes to another replica of the same document, which is
as busy, and has to pay for a connection twice.

## Where it ends

The same run at 40,000 edits a second, which saturates the core:

| Clients | Reconnections | Edits that failed | p99, ms |
| --- | --: | --: | --- |
| As the real ones, no stop | 0 | 0 | 103 |
| As the real ones | 194 | 0 | 1,917 in the first second, then 160 to 520 from the fourth |
| Leaving after 200 ms, never backing off (peers at 11e5716) | 6,719 | 25% | never |

Those are single runs, on a quieter machine than [later ones](serving-clients.md#how-long-to-hold-news) without a stop, which had
up to 52 reconnections and a p99 of up to 487 ms.

So the peer alone does not make a storm impossible. Clients that ignore its signs of life can still overload a full peer.

A second storm came when a cut-off office was joined again. Its authors held some 300 unsaved edits each, one silence of 200 ms
moved them, and each sent all 300 to a peer for which their bases were old. With the hottest document at 2,800 edits a second, the
last edit showed 16 s after the heal. With 20 ms more patience for each unsaved request it took 4.2 s, in one run of each.

On 50 machines at 50,000 edits a second, with the real clients' rule, a replica of the hottest document was made silent and then
lost its power. Its documents' p99 was 38 and 53 ms, the longest edit took 395 ms, and there was no storm. A revert sent to the dead
machine still waited 1.5 s, which led to the [same idea for calls](client-retries.md).
