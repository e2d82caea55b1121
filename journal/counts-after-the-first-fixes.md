# The judge's counts at 492499d6 and at 13a70961

3,000 stories of each kind, from seed 71,000,000. The judge was mended along with the engine, and excuses more than it did. So the judge of 492499d6
was also built against the new engine, and the first two columns of each group compare like with like. Rules 6 give runs other names, so some ties fall otherwise.

| First fault | Plain: 492499d6 | 13a70961, old judge | New judge | Every ingredient: 492499d6 | 13a70961, old judge | New judge |
| --- | --: | --: | --: | --: | --: | --: |
| **Any** | 84 | 70 | 66 | 242 | 181 | 175 |
| `typed-word-lost` | 0 | 0 | 0 | 6 | 3 | 3 |
| `word-stays` | 6 | **8** | 4 | 13 | 9 | 9 |
| `original-missing` | 16 | 15 | 14 | 30 | 24 | 21 |
| `word-formed` | 2 | 0 | 0 | 39 | 12 | 12 |
| `merged-unmarked` | 0 | 0 | 0 | 2 | 0 | 0 |
| `garbled` | 0 | 0 | 0 | 12 | 11 | 8 |
| `not-held` | 1 | 1 | 1 | 2 | 1 | 1 |
| `misplaced` | 1 | 1 | 1 | 6 | 6 | 6 |
| `not-exact` | 1 | **2** | 3 | 3 | 2 | 2 |
| `typing-matters` | 51 | 40 | 40 | 41 | 40 | 40 |
| `race-matters` | 6 | 3 | 3 | 13 | **14** | 14 |
| `unreported` | 0 | 0 | 0 | 2 | 2 | 2 |
| `choice-wrong` | 0 | 0 | 0 | 23 | 9 | 9 |
| `rivals-joined` | 0 | 0 | 0 | 1 | 0 | 0 |
| `intrudes` | 0 | 0 | 0 | 19 | 19 | 19 |
| `spacing` | 0 | 0 | 0 | 30 | 29 | 29 |

Three kinds rose, and are in bold. All 26 stories of the list pass under the new judge. The old one refuses two: `A-repair-hides-a-lawyers-ending-unreported` and
`B-hyphenated-word-is-split-by-later-words`, for the excuses that [the second reading](checks/changed-tests-since-492499d6.md) lists under B.

## Breaches of the four rules

They fell from 141 to 9 with every ingredient, and from 28 to 2 in plain stories. The first figures are by a stricter judge, so part of that is the judge's.

| Kind | Seeds that are left |
| --- | --- |
| `letter-hidden` | 71001677; plain 71002702 |
| `silent` | 71000727 |
| `unmarked` | 71000065, 71000190 |
| `undo-inexact` | Plain 71001106 |
| `choice-forms` | 71000384, 71001932, 71002723, 71002828 |
| `uncontested` | 71001996 |

## What the work side by side cost

Eight builds shared 32 cores, at a load of 60 to 150. `./test quick` then took 13 to 15 minutes, half of it to build, so several changes merged after only the nearest tests.
The long random histories, which it leaves out, then found two faults of the choices' new last step. Run `./test histories` after any change to `review/`.
