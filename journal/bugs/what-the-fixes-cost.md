# What the fixes cost

099a588 against f9f617b, in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The rows ran side by side, each
pinned to its own cores. Cells are medians with ranges. The commands are `compare part`, `compare case` and `compare servers`: see docs/speed.md.

| Work | 099a588 | f9f617b |
| --- | --- | --- |
| Local edits, thousands/s | 417 (353–635) | 556 (479–584) |
| Remote changes, thousands/s | 2,238 (2,216–2,288) | 2,275 (2,181–2,394) |
| Two authors overwrite one spot 10,000 times, ms | 1,293 (1,275–1,452) | 1,368 (1,277–1,381) |
| 10,000 edits beside a million deleted characters, ms; heap, MB | 1,210 (1,029–1,439); 5.5 | 1,076 (1,012–1,109); **9.4** |
| A 40,000-edit run, ms | 1,175 (1,122–1,356) | 1,457 (1,193–1,518) |
| 1,000 reverts and undos of a 200-edit run, ms | 117 (82–128) | **528** (499–771) |
| Three one-core peers at 24,000 keys/s: p99, ms; cores busy | 12.7 (12.2–12.8); 52% | 13.2 (12.1–14.5); 55% |
| The binary, MB | 28.8 | **38.5** |

Only the bold figures lie clearly outside the noise. A revert or undo of a short run now reads its own result before it is written. The binary
unwinds, so that a panic in one request can be contained.

An earlier sitting, at d1b33d2, had local edits at 405 (339–411) against 515 (431–628), and the second row of times at 1,760 against 1,187. So edits
may well be a fifth to a half slower, and the ranges are too wide to say.

Not measured: the revert in the document of 3 million keystrokes, reports, and heals. `compare heal` did not end within its 100 s on either commit.
On a busy machine `scale_heal_kills_peer.py` took about 24 s to converge, where 099a588 lost the peer under a cap and took 8 s without one.
