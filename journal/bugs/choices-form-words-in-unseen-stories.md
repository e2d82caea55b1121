# A choice or a settlement left a word that nobody wrote

Found by the judge of generated drafting, in 8 of 3,000 stories from seed 84,000,000 and 5 of 2,400 from 85,000,000. [The design](../checking-each-result.md) says what now checks a result.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `AllocateAllocate`, `Intend.Broker` | A kept edit's claim changed text beyond the passage, which nobody checked | The check covers all that changes |
| `recoBuilding`, `rOffset`, `observeUpon` | `keep` in a revert was not checked at all. It spared a key without the hop or the release that finished it, or lost a soft space of another passage. | Those are spared too, and the revert is tried on a copy |
| `proceedrebate`, `equal-occur` | A colleague's unfinished row was laid on the page to its end, over later deletions | Only the rest of its word is |
| `j`, `97 . 8%` | A row counted as interrupted across a soft space, or as having hopped over text that showed | Both are read as typed |
| `$ 192,250`, `merger -tender` | A soft space, or a hyphen that had joined two words, counted as written so | Neither does |
| `Letter.Mature` | A seam that a race had left was excused although its word had changed | Only an unchanged token is |

**Tests:** the stories `keep-*` and `original-against-a-seam-that-a-race-left` in `retract-traffic/tests/stories`.
