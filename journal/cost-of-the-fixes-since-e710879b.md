# What the fixes since e710879b cost

[Speed](../docs/speed.md) has the last comparison, with `603d3d4c`. These are the earlier ones.

`e710879b` and `eeee4b6d` ran in turn, three times each with no warm-up, on an otherwise idle machine with 32 AMD EPYC cores.
The big revert ran on a core of its own, beside the load. **The load is about as it was. A long typed history takes a third more disk, and nearly half as long again to open.**

```sh
cargo build --release -p retract -p retract-bench
(cd compare && cargo build --release --no-default-features)
export DOCUMENTS=12000 RATE=10000 WARM=30
MEASURE=0 taskset -c 0-29 compare/main-job target/release job CONTRACTS...      # once
taskset -c 31 compare/target/release/compare part RECORDINGS retract big 1 &
RAMP=12 MEASURE=40 FLOOR=0 taskset -c 0-29 compare/main-job target/release job CONTRACTS...
```

The contracts were Bonterms' cloud terms, Common Paper's mutual NDA, the Series Seed investment agreement and their page of credits. `RECORDINGS` is as in [speed](../docs/speed.md).

| Each run | e710879b | eeee4b6d |
| --- | --- | --- |
| **Ten one-core peers, 10,000 edits a second** | | |
| Keystroke p50, ms | 17, 16, 16 | 18, 19, 16 |
| Keystroke p99, ms | 99, 63, 82 | 84, 88, 59 |
| Agent's edit p99, ms | 108, 69, 103 | 98, 129, 74 |
| Revert p50, ms | 123, 109, 123 | 111, 115, 94 |
| The slowest of about 50 reverts, ms | 281, 256, 313 | 281, 295, 206 |
| Peers' µs an edit | 721, 708, 756 | 730, 751, 703 |
| The largest peer, MB | 664, 678, 666 | 695, 728, 677 |
| **2,000 edits among 3 million keystrokes** | | |
| Revert on the author's replica, ms | 44, 45, 54 | 48, 46, 44 |
| On another, median of three, ms | 47, 43, 41 | 56, 54, 46 |
| Open and make one edit, ms | 268, 248, 256 | 371, 425, 363 |
| The history on disk, MB | 1.52 | 2.01 |
| The whole run, mostly typing that history, s | 253, 257, 265 | 419, 431, 427 |

No request of a load failed, and no text was wrong. Making the documents took 115 s and 145 s. The first attempt at that on `eeee4b6d` ended with a request that timed out, which is not traced.
It has also failed once on `e710879b`, where the message was not kept.

An earlier comparison with `3f8bcab4` was cut off by too short a time limit. Its local edits ran at 332,000, 367,000 and 342,000 a second, straight after a load, against 452,000, 378,000 and 443,000 without one.

## The load alone, at 8d93b2f6

The same method, without the big revert, on a quiet host.

| Each run | e710879b | 8d93b2f6 |
| --- | --- | --- |
| Keystroke p50, ms | 15, 13, 14 | 16, 17, 16 |
| Keystroke p99, ms | 68, 42, 54 | 76, 63, 64 |
| Agent's edit p99, ms | 69, 50, 54 | 83, 68, 74 |
| Revert p50, ms | 120, 92, 98 | 121, 106, 99 |
| The slowest revert, ms | 297, 238, 330 | 274, 215, 264 |
| The busiest peer's core, % | 75, 71, 76 | 81, 84, 80 |

So the busiest peer has less room than it had, which is the likely reason why `603d3d4c` suffers more from a crowded host. No fix was measured by itself.
