# What each call costs

> Figures of earlier engines, with their methods. [docs/speed.md](../../docs/speed.md) has the current ones.

One command times the calls of HTTP, the live socket, the commands and MCP, and checks their answers against a plain model
of the text. It takes about three minutes.

```sh
cargo build --release && ./test api && RETRACT_BIN=target/release/retract .venv/bin/pytest -s tests/time_calls.py
```

| Document | Characters | History | The agent's run, which the redline and revert rows are about |
| --- | --- | --- | --- |
| Small | 49,000 | 5,000 keystrokes | 601 edits |
| Big | 1 million | 3 million keystrokes in 6,000 runs, typed in bursts of 25 at scattered places | 2,000 edits |
| Crowded | 49,000 | As the small one, with 20,000 more runs, among 20,000 documents | 601 edits |

A lawyer has overwritten 20 words of each run. Times are in milliseconds, over loopback to three peers, and for a write
until it is saved. Meanwhile a second client keeps asking the same peer for its health. *Others wait* is its longest wait
during the call, which is how long the call holds up everyone's typing.

Each cell is the median of three runs, each of which gives the median of seven calls. They ran at `872bc98`, on ten cores of a
32-core AMD EPYC virtual machine that other work kept at a load of 30 to 40.

- HTTP times end at the reply's last byte. The socket's and MCP's include Python's parsing.
- A command is timed from its process's start to its end, with short IDs. Those are looked up on every peer, which is what
  the crowd costs. A whole ID goes straight to a replica.
- `backup`, `restore` and `verify` cover the peer's whole folder, and run once in each run.
- Not timed: drains, revocations, a laptop's pins, and the commands that make keys and start peers.

## What is slow, and why

| Calls | Cause |
| --- | --- |
| A read or an edit more than 30,000 operations and a twentieth of the history back | It runs on a copy, off the event loop. Making the copy is the 20 ms that others wait. |
| All changes since the first version | There are over 100,000 hunks. `skip` and `limit` give a page of them. |
| Authorship, a redline, the unsettled places, and creating a document | The work is in proportion to the answer or the text, and most of it is on the event loop. |
| `restore` | It rehashes each history, and syncs the disk about three times for each document. |

Outlines, searches, quotes, diffs and large JSON run on another thread. A peer keeps the text of documents with a long
history, 64 MiB in all, and brings it up to date from the recent changes. [scale.md](scale.md) has a sweep over 400 documents.

## HTTP

| Call | Small | Big | Big: range | Big: others wait | Crowded |
| --- | --: | --: | --: | --: | --: |
| read | 1.8 | 4.7 | 3.9–4.7 | 0.9 | 1.9 |
| read at the first version | 1.3 | 65 | 59–75 | 22 | 32 |
| changes since the first version | 2.0 | 183 | 178–196 | 22 | 28 |
| outline | 1.2 | 4.8 | 4.8–4.8 | 0.6 | 1.7 |
| one clause | 1.0 | 3.8 | 3.4–4.3 | 0.6 | 1.2 |
| search | 1.4 | 14 | 13–14 | 0.5 | 1.6 |
| authorship | 0.6 | 45 | 42–46 | 20 | 0.8 |
| list runs | 0.7 | 3.1 | 2.9–3.2 | 2.0 | 1.3 |
| one run | 0.5 | 1.0 | 1.0–1.0 | 0.4 | 0.8 |
| redline | 3.0 | 17 | 16–19 | 9.9 | 4.4 |
| list documents | 1.1 | 2.2 | 2.0–2.3 | 0.6 | 13 |
| cluster status | 0.8 | 1.3 | 1.2–1.4 | 0.4 | 17 |
| me | 0.5 | 0.6 | 0.6–0.7 | 0.2 | 0.8 |
| open a run | 1.6 | 3.3 | 2.9–3.4 | 0.5 | 2.0 |
| edit at the first version | 1.5 | 56 | 55–62 | 24 | 32 |
| undo one's own edit | 1.3 | 2.9 | 2.6–3.1 | 0.5 | 1.5 |
| edit by offset | 1.2 | 2.7 | 2.2–2.7 | 0.5 | 1.6 |
| edit by quote | 1.7 | 3.7 | 3.2–4.3 | 0.7 | 1.9 |
| send a whole text | 2.1 | 13 | 12–13 | 1.5 | 2.1 |
| quote that fails | 2.0 | 26 | 26–26 | 0.6 | 2.1 |
| close a run | 1.6 | 3.3 | 2.4–3.5 | 0.4 | 1.5 |
| rename | 1.3 | 2.2 | 2.1–2.7 | 0.4 | 1.2 |
| share | 1.3 | 1.9 | 1.7–2.3 | 0.5 | 1.3 |
| create | 3.7 | 40 | 40–44 | 19 | 3.6 |
| preview | 2.0 | 9.8 | 8.4–10 | 8.6 | 2.8 |
| revert | 2.6 | 6.8 | 6.6–7.4 | 3.2 | 3.1 |
| report | 1.1 | 2.3 | 2.2–2.4 | 1.4 | 1.1 |
| effect | 1.7 | 7.8 | 6.2–8.2 | 2.4 | 2.0 |
| list reverts | 0.7 | 1.5 | 1.2–1.5 | 0.6 | 0.8 |
| unsettled places | 3.3 | 16 | 16–17 | 12 | 4.2 |
| settle | 4.3 | 16 | 16–23 | 13 | 5.1 |
| undo a revert | 2.5 | 6.5 | 5.9–7.2 | 3.5 | 2.8 |
| sweep | 2.7 | 8.3 | 7.0–9.3 | 1.8 | 16 |
| read a sweep | 1.6 | 4.8 | 4.2–5.1 | 1.5 | 12 |
| resume a sweep | 1.6 | 4.3 | 3.8–4.6 | 1.3 | 12 |
| undo a sweep | 2.5 | 6.1 | 5.4–6.8 | 1.8 | 15 |

## WebSocket

| Call | Small | Big | Big: range | Big: others wait | Crowded |
| --- | --: | --: | --: | --: | --: |
| connect | 3.3 | 8.4 | 8.1–8.7 | 1.9 | 3.3 |
| connect with the first version as `since` | 3.9 | 9.7 | 9.5–12 | 3.6 | 35 |
| ping | 0.5 | 0.7 | 0.6–0.7 | 0.2 | 0.6 |
| cursor, until another client has it | 0.3 | 0.5 | 0.4–0.6 | 0.2 | 0.4 |
| open a run | 1.3 | 1.9 | 1.5–2.1 | 0.5 | 1.4 |
| keystroke at the first version | 1.2 | 56 | 52–60 | 21 | 33 |
| Ctrl-Z | 1.1 | 2.7 | 2.0–2.8 | 0.5 | 1.2 |
| keystroke | 1.2 | 2.0 | 2.0–3.1 | 0.6 | 1.2 |
| see a revert made over HTTP | 4.2 | 10 | 9.9–13 | 3.3 | 5.6 |

## Commands

| Call | Small | Big | Big: range | Big: others wait | Crowded |
| --- | --: | --: | --: | --: | --: |
| `print` | 5.9 | 21 | 20–25 | 0.9 | 12 |
| `print --at` | 6.2 | 84 | 81–94 | 22 | 38 |
| `print --clause` | 5.4 | 11 | 8.4–11 | 0.6 | 12 |
| `outline` | 5.2 | 12 | 10–13 | 0.7 | 11 |
| `search` | 5.6 | 21 | 15–23 | 0.9 | 12 |
| `export` | 5.6 | 14 | 12–16 | 0.9 | 12 |
| `import` | 7.3 | 45 | 42–46 | 18 | 8.5 |
| `rename` | 5.9 | 8.9 | 7.2–10 | 0.7 | 12 |
| `share` | 5.3 | 6.1 | 5.3–7.6 | 0.6 | 11 |
| `edit` | 9.0 | 15 | 12–16 | 0.8 | 16 |
| `list` | 5.6 | 7.3 | 7.3–7.3 | 0.5 | 17 |
| `runs` | 6.1 | 8.8 | 7.0–9.0 | 0.6 | 13 |
| `status --wait 5` | 4.3 | 5.5 | 4.4–5.9 | 0.3 | 23 |
| `show` | 14 | 43 | 38–48 | 9.5 | 25 |
| `revert --dry-run` | 12 | 31 | 31–36 | 7.7 | 22 |
| `revert` | 7.5 | 14 | 13–16 | 3.2 | 17 |
| `history` | 12 | 32 | 28–35 | 3.0 | 19 |
| `places` | 8.4 | 24 | 24–25 | 14 | 18 |
| `settle` | 12 | 37 | 34–41 | 15 | 21 |
| `undo` | 7.4 | 11 | 11–12 | 3.1 | 14 |
| `sweep start --dry-run` | 5.5 | 10 | 9.2–12 | 4.2 | 18 |
| `sweep start` | 6.9 | 12 | 12–15 | 1.8 | 23 |
| `sweep show` | 5.4 | 8.5 | 8.4–10 | 1.5 | 17 |
| `sweep resume` | 5.6 | 7.7 | 7.2–10 | 1.7 | 17 |
| `sweep undo` | 6.3 | 10 | 9.1–10 | 1.9 | 19 |
| `backup` | 50 | 428 | 344–532 | 3.2 | 1,178 |
| `restore` | 84 | 2,331 | 2,122–2,538 | 4.2 | 36,175 |
| `verify` | 53 | 1,774 | 1,427–2,230 | 4.0 | 2,380 |

## MCP

| Call | Small | Big | Big: range | Big: others wait | Crowded |
| --- | --: | --: | --: | --: | --: |
| `list_documents` | 2.5 | 3.7 | 3.4–4.4 | 0.4 | 16 |
| `outline` | 3.0 | 8.6 | 8.1–9.9 | 0.5 | 3.8 |
| `read` | 2.1 | 8.5 | 7.6–9.6 | 0.7 | 3.1 |
| `search` | 2.7 | 16 | 15–16 | 0.5 | 3.1 |
| `changes_since` the first version | 4.6 | 91 | 82–123 | 21 | 36 |
| `start_run` | 2.8 | 4.7 | 4.6–6.6 | 0.7 | 31 |
| `read` a clause | 2.1 | 5.4 | 4.9–7.0 | 0.6 | 2.8 |
| `list_runs` | 2.3 | 3.3 | 3.0–4.6 | 0.6 | 3.0 |
| `rewrite_clause` | 3.4 | 4.7 | 4.6–6.5 | 0.5 | 4.2 |
| `edit` | 2.9 | 4.6 | 4.6–6.2 | 0.7 | 4.1 |
| `edit` that fails | 5.0 | 49 | 43–53 | 0.7 | 5.9 |
| `changes_since` | 1.7 | 3.0 | 2.8–3.5 | 0.3 | 2.3 |
| `finish_run` | 3.6 | 8.1 | 7.4–9.4 | 0.6 | 4.1 |
| `show_run` | 6.2 | 25 | 25–33 | 8.9 | 10 |
| `preview_revert` | 5.0 | 14 | 12–17 | 7.8 | 7.4 |
| `revert` | 4.2 | 9.9 | 9.5–13 | 2.7 | 6.4 |
| `undo_revert` | 4.0 | 10 | 7.6–12 | 3.7 | 5.5 |
