# Timing the commands

**Problem.** A command that is quick on a sample can hide work in proportion to the history or the cluster.
A script, now part of `tests/time_calls.py`, ran every command and MCP tool. All figures here are medians of nine, from single runs on a
machine that other work kept at a load of 35 to 70, so differences under about 30% mean nothing.

**The guess was wrong.** The million-character document with 3 million operations was expected to be the trouble. Its
slowest calls were `show` (67 ms) and a quote that does not match (61 ms), and nothing needed mending. The worst two
were elsewhere.

**`status` cried wolf.** The first run of the timing failed, because `status` exited with "documents short of copies"
straight after an import on a healthy cluster. A copy counted only once anti-entropy had compared it, which made
`status --wait` take 510 ms. That was mended in replication, and it now takes 7 ms.

**Short IDs cost in proportion to the crowd.** A third case was added, with 20,000 runs and 20,000 documents.

| In the crowd, ms | Before | After, two runs |
| --- | --- | --- |
| `show DOC RUN` | 123 | 19, 27 |
| `revert DOC RUN` | 122 | 20, 33 |
| `print DOC` | 39 | 23, 21 |

- The command paged through every run to resolve a prefix. Lists of runs and reverts now take `prefix`.
- Every peer printed every document's ID to compare it with the prefix, on the loop that also serves typing. It now
  compares digits.
- Each name was also searched for as a title. That is now skipped when eight or more digits match an ID. It stays for
  shorter names, since a document titled `2027` must not lose silently to another whose ID starts so.

What is left, some 15 ms, is that every peer still looks at each of its summaries. A whole ID goes straight to a replica,
which is why MCP tools are no slower in the crowd.

**Offline, three waits in a row.** Tried by hand on a laptop with no network, `retract edit` took 15 s: opening the run,
the edit and closing it each waited 5 s for a second machine. Now only the edit waits in full.
