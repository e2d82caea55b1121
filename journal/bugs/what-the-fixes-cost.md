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

## At 2d9c829

The same method, with each run ended after 95 s. This adds the second fsync of a commit, and the search for replacements by when their edits were made.

| Work | 099a588 | 2d9c829 |
| --- | --- | --- |
| Local edits, thousands/s | 639 (452–641) | 439 (414–458) |
| Remote changes, thousands/s | 2,355 (2,258–2,394) | 1,769 (1,428–2,035) |
| Two authors overwrite one spot 10,000 times, ms; heap, MB | 1,146 (1,131–1,260); 10.4 | **2,332** (2,056–3,336); **16.3** |
| 10,000 edits beside a million deleted characters, ms | 940 (882–1,016) | **1,968** (1,766–2,746) |
| A 40,000-edit run, ms | 1,030 (1,005–1,107) | **1,409** (1,360–2,729) |
| 1,000 reverts and undos of a 200-edit run, ms | 76 (75–84) | **243** (198–331) |
| Three one-core peers at 1,000 keys/s: p50; p99, ms | 5.3 (5.1–5.6); 8.7 (8.6–9.1) | **6.4** (6.3–6.4); **9.6** (9.6–9.7) |
| The same at 24,000 keys/s: p99, ms; cores busy | 12.0 (11.9–12.5); 50% | **14.6** (14.1–15.2); **66%** |
| A 2,000-edit revert after 3 million keystrokes, ms | 1.9 (1.8–2.5) | Not reached |
| The same over HTTP, with its report | 14.4 (13.8–15.0) | Not reached |

Typing the 3 million keystrokes did not end in time at 2d9c829. A profile has that time spread over the policy's walks around each edit.
One run without a limit, at 28e0854 on a busy machine, typed them in 134 s and took the 2,000-edit run back in 35 to 56 ms. That is only a sign, but it is some twenty times 099a588's figure.

## From 223dd08 to 81fec4c

The same method. The awkward histories are at ten times their size here.

| Work | 223dd08 | 81fec4c |
| --- | --- | --- |
| Local edits, thousands/s | 304 (301–380) | 400 (364–552) |
| Remote changes, thousands/s | 2,189 (1,974–2,244) | 1,307 (1,300–2,349) |
| Two authors overwrite one spot, s | 22.9 (21.2–29.8) | 24.8 (23.7–28.8) |
| Edits beside deleted characters, s | 20.3 (19.9–22.0) | 19.3 (19.1–20.9) |
| Reverts and undos of a short run, s | 4.6 (4.3–4.9) | 5.0 (4.4–7.0) |
| Three one-core peers at 24,000 keys/s: p50; p99, ms | 10.4 (9.8–11.4); 15.8 (15.4–18.0) | 10.5 (10.4–11.3); 16.2 (16.0–17.6) |

All ranges overlap. Remote changes were two fifths slower in two runs of three, which may be a cost. The long run did not end within 45 s on either commit. Reports and heals were not timed this way.

In availability: after any restart while a machine is dead, lists are not `whole` and its drain needs `--accept-loss`. A peer that was off during a plain drain voids it on its return. A new server in a cluster of two
machines saves nothing while one of those is dead and not drained. In protocol: the message `Clock`, within wire format 6, and a `span-` file and two blobs in a peer's folder.

## From 826179d to b563be2b

The same method, with the awkward histories at their first size. Each run was ended after 25 s.

| Work | 826179d | b563be2b |
| --- | --- | --- |
| Local edits, thousands/s | 494 (486–565) | **441** (329–475) |
| Remote changes, thousands/s | 2,075 (1,903–2,328) | 2,204 (1,624–2,289) |
| Two authors overwrite one spot, ms | 2,405 (2,266–2,422) | 2,524 (2,255–2,605) |
| Edits beside deleted characters, ms | 1,581 (1,520–1,586) | **1,890** (1,748–2,005) |
| A 40,000-edit run, s | 22.5 (22.3–23.1) | 22.9 and 22.0, and one run did not end |
| Reverts and undos of a short run, ms | 187 (179–319) | 224 (181–257) |
| Three one-core peers at 24,000 keys/s: p50; p99, ms | 9.3 (8.7–10.2); 13.8 (12.3–46.4) | 9.3 (9.0–11.4); 14.0 (13.0–49.3) |

Local edits are about a tenth slower, and edits beside deleted text a fifth. The long run's 22 s on both commits is far above the 1.4 s at 2d9c829, so an earlier fix has cost that.
A profile puts 84% of it in `line_ends::starts_line`, from bb9fc067, which keeps a line's end for a word that was put into another run's line. An edit in lines that one run has written, and not imported, reads up to
20,000 characters back to see where they began. That is bounded, at about half a millisecond an edit, and was left as it is.

In availability: servers that name each other only in a circle save nothing until all have started. Lists are not `whole` while an awaited laptop pins a document that they leave out. In format: roster 5, notes of each clock's error
that are kept for good, longer names of sweeps, and a backup entry for documents that have left. Messages changed within wire format 6, which no release has, so builds since 099a588 must not be mixed.

## From daf5e708 to 9d5eb9e8

The same method. The last three rows are medians of 200 calls in turn, to three servers and a laptop on one machine.

| Work | daf5e708 | 9d5eb9e8 |
| --- | --- | --- |
| Local edits, thousands/s | 443 (439–452) | 423 (402–450) |
| Remote changes, thousands/s | 2,302 (2,261–2,317) | 2,269 (2,213–2,412) |
| Two authors overwrite one spot, ms | 2,047 (2,014–2,441) | 2,403 (2,324–2,409) |
| Reverts and undos of a short run, ms | 188 (187–221) | 231 (193–238) |
| A saved edit on a laptop, ms | 1.2 (1.1–1.4) | **3.0** (2.2–3.0) |
| A saved edit on a server, ms | 1.1 (1.1–1.2) | 1.1 (0.9–1.6) |
| A new document, ms | 1.9 (1.8–2.3) | 2.7 (2.0–3.2) |

Only a laptop's save is clearly slower, since it first stores its bound. A new document has one more change, and may be too.

In disk: a server keeps each copy that it hands on for seven days. In availability: no sweep is `complete` during an alarm of lost edits, a list is not `whole` while lagging replicas dispute it, and a doubtful revert of a moved clause is refused.
In protocol, within wire format 6: a field each in a claim of identity and an objection, the question about a laptop's excuse, and `seen` and `key` in a sweep's step.

## The last fixes: a619d386 against 6e334085

Three runs of each in turn, on an idle 32-core machine, with `compare part`, `compare case` and `compare servers` side by side on pinned cores. Each of the first five rows is a median within its run.

| Measure | Before | After |
| --- | --- | --- |
| Local edits, thousands a second | 401, 438, 423 | 394, 366, 388 |
| Remote changes, thousands a second | 2,126, 2,116, 2,283 | 2,232, 2,127, 2,066 |
| Two authors overwrite one spot, ms | 2,305, 2,331, 2,632 | 2,375, 2,173, 2,460 |
| Edits beside deleted characters, ms | 1,760, 1,776, 1,742 | 1,635, 1,787, 1,628 |
| 1,000 reverts and undos, ms | 186, 199, 188 | 188, 195, 191 |
| Saved at 24,000 keys a second, p99 in ms | 14.4, 15.3, 15.2 | 16.1, 15.5, 14.7 |
| The same, cores busy in % | 61, 61, 61 | 64, 67, 62 |

Local edits are about 8% slower, and the peers a little busier. That was not traced. The other ranges overlap. Sweeps, heals and resent edits were not timed.
