# An independent check after agreed keys and sealed saves

Those who checked wrote neither root. They used a release build of `5530691a`, on a 32-core machine at a load of 100 to 150. No saved edit was lost.

| Check | Result |
| --- | --- |
| Promise checker, seeds 93001 to 93003 | All pass, with 324,707 requests and 111,466 edits. The peers could run 78 to 80% of the time. |
| A laptop's saved edit whose server loses its disk, 13 stories on real peers | It reached the homes in each, also after the laptop restarted |
| A laptop that is cut off with one home, 6 stories | 40 of 40 edits were saved in each. None is in a document that it pins or creates during the cut. |
| Edits after a removal | None reached a server that knew. One that was taken too late was marked on all. The laptop answers 202, and does not say why. |

## Two rows that we hoped were no fault

We argued that both cannot be told apart from right behaviour. The checker refused both, so they stay known issues.

- **A rewrite by clause without `read`.** The peer sees that `read` is missing, so this is a trade-off in favour of released programs. The sound rule is that such a rewrite drops only the first paragraph.
  The checker also lost a section under `30 days.## Liability`. There the lost heading was found, but was taken for kept, since the short line before it was. That is mended.
- **An agent that streams on while its peer is out of reach.** A revert by clause gets 409 in that cut, so the peer can tell. One of passages with `previewed` gets a clean receipt. It should name the writer that it could not reach,
  or better, name the stream so that later edits go too.

## Judges that are still weaker than their reason

| Judge | Weakness | To narrow it |
| --- | --- | --- |
| The simulator's `give_up_for_open_plans` | It passes `--accept-loss` with no check of grounds, and so excuses every stopped laptop | Require `may_be_second_loss` for the flag |
| Its sweeps that answer `leave` | The product's own list of `unsure` work overrides "saved before the sweep must go" | Judge that list by the faults |
| `tests/promises/judge.py` | It still excuses an edit that two peers took, and a word that shows twice until its withdrawal | Delete the five exceptions for `twin` |
| `tests/promises/clients.py` | It does not repeat a key that was sent `alone`, and its laptop sends `alone` from the first try | Repeat on the same peer |
| `a_laptop_is_not_in_touch_with_a_home_that_does_not_know_of_its_pin` | It would pass if every home were always out of touch | Hold the pin up at one home only |

The changes to L2, to the judges of stranded reads and false alarms, and to the scripts that strand a write were confirmed. A lost assertion, that two keys make two reverts, is back.

## Speed

Both commits ran in turn, three times, on an idle 32-core machine. Ten one-core peers took 10,000 edits a second for 15 s, with 14 to 31 keyed reverts. No request failed. Times are in ms.

| | 22590754 | 5a27d45f |
| --- | --- | --- |
| Revert, median | 20.5, 21.8, 19.1 | **45.1, 41.5, 27.9** |
| Keystroke, median | 13.4, 12.9, 12.1 | **14.2, 13.6, 15.0** |
| Keystroke, p99 | 83, 33, 25 | 150, 60, 83 |
| The revert in the big document, in the engine alone | 42, 41, 44 | 42, 39, 44 |

**A revert takes about twice as long.** The likely cause is agreeing on its key, but that was not profiled. Three peers at 8,000 a second were too noisy to tell apart. The host held up the last run.
