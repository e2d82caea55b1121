# `original` deleted what was no correction, or brought back what nobody held

Found by the judge of generated drafting, as `choice-wrong`, and in seed 71000087.

| It | Cause | Fix |
| --- | --- | --- |
| Deleted `endeavour defend.`, the rest of a colleague's sentence | A cut had taken its capital, or all but one word | It is read as it stood when its stop was written |
| Undid a colleague's earlier rewrite | The passage began with a slip that its author had mended, long before | A passage is read from its first edit that counts |
| Brought back a reverted word for good | Only a claim had held it, and its author had withdrawn that edit since | It stays away |
| Left `uptime  public` | The text before the run had the first key of a mend, and so half a reverted number | A mend that was begun counts as finished |
| Hid an original for good | A correction's claim showed it, and the choice deleted it with the correction | It is covered while its own deleter stands |

**Tests.** The stories `original-spares-a-sentence-*`, `original-counts-from-*`, `original-brings-back-no-*` and `original-hides-old-text-*` in `retract-traffic/tests/stories/passing`.
