# A writer that never takes a newer base

## The problem

The Rust client's live session promises that each edit sees the session's base, its own earlier edits and nothing else. That makes
offsets trivial for an agent that streams tokens. It also means that in the hottest document its base falls 2,000 changes further
behind every second. The [trailing copy](old-bases.md) does not help, since it has to travel between that base and everyone else's.

The load generator's `--pipeline` is kinder than the real session: it takes a new base whenever all is answered. So I tested with a
script that never does. Six such writers send 50 edits a second for 18 s into a document that takes 2,000 a second from others, on
three peers that share two cores. One run of each:

| | The writers' p50 and p99, ms | Everyone's keystrokes, p50 and p99 | Everyone's p99 in the first and the 18th second |
| --- | --- | --- | --- |
| 8e3022c | 114, 772 | 131, 401 | 43, 481 |
| 11e5716 | 10, 27 | 11, 31 | 18, 17 |

The old peers got slower for as long as the writers went on, in all their documents.

## The options

| Option | Why not, or why |
| --- | --- |
| The client maps its offsets through others' patches, and names the mirror's version | Not built. Where another's edit touches the agent's place it has to guess, and the policy would take the agent to have seen text that it did not. Its base would also hold others' unsaved changes, so it could no longer resend to any replica. Every other client would need the same. |
| The client waits for each answer | Not built. It still could not name a newer base without that mapping. |
| The peer keeps a private copy for the connection, a *branch* | Chosen. |

A change is a function of its request and base, so a copy that takes only this writer's edits builds the very same change, and never
has to step. The document receives it like any other peer's. No client changes, and a test compares the bytes and counts the steps.

A connection gets its branch once its steps have cost about as much as a copy, so short bursts never do. The price is one copy of
the document for as long as the chain lasts, charged to the author's memory. An author who has none left goes on the slow way.

The session also did not read its socket until 1,024 edits were unsaved, so a hot document's news piled up unread. It now asks for no
news at all (`write_only`).

## What is left

Agents that chained their versions over HTTP had no connection to hang a branch on. Branches have since given way to a
[pool of checkouts](old-bases.md#one-pool-in-place-of-six-ways), which serves those too.
