# The baseline

The tag `baseline` is commit `4fccd6a`. At that commit the README's demo command needs `-p retract`. The figures below are
from the load generator at `13a7e3f`, whose agents then always pipelined (today's `--pipeline`), and the peers at
`baseline`. [Scale](figures/scale.md) describes the load and the machines. Waits are in milliseconds, from when a request
was due until it was saved and shown on every replica.

## Fifty two-core machines

60,000 documents, 4,300 authors, one peer to a machine, one run of 22 s each. The text was right on every replica.

| Edits/s | Keystroke p50 | Keystroke p99 | Revert p50 | Revert p99 | Reverts |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 7.1 | 26.5 | 16.8 | 29.7 | 40 |
| 25,000 | 9.5 | 64.0 | 18.7 | 73.2 | 78 |

50,000 edits/s was not run on the tag itself. The commits tried on either side of it, `37c9ae4` and `1544dd2`, both
collapsed at that rate: about 5% of the edits were never saved and shown. [Load at scale](load-at-scale.md) has the cause.

## One computer

Seven peers from `retract up`, 2,000 documents, 860 authors, three runs of 20 s at each rate. The 32-core machine was
compiling for others throughout, at a load average of 55 to 67, so these show little but that the text was right.

| Edits/s | Keystroke p50 | Keystroke p99 | Revert p99 |
| --- | --- | --- | --- |
| 3,000 | 7, 22, 43 | 56, 105, 261 | 81, 67, 199 |
| 10,000 | 51, 14, 1,966 | 926, 901, never | 811, 1,565, never |

The last run is the same collapse. One replica was still behind when the texts were compared.

```sh
retract up --dir cluster --peers 7
retract-bench create --url URLS --key KEYFILE --docs docs.json --count 2000
retract-bench load --url URLS --key KEYFILE --docs docs.json --rate 10000 --authors 860 --seconds 20 --ramp 2 --pipeline
```
