# One service, and one path for a write

## The problem

The API's handlers were two thirds of `retract-peer`, and the simulator ran none of them: it imitated the few that it
needed. Tests from outside then found faults in just that part. A refusal left an empty run, a retry got another
receipt, a keyed edit without a run showed twice, and one read could kill a peer.

## The handlers stay `async`, over a `Host`

`retract-service` gets time, tasks, threads, forwarding and sockets from a trait of nine methods and a clock. We did not
turn the handlers into state machines like the node: several people were about to edit them, and a wait reads best as
`await`. axum's router and extractors gave way to about 200 lines of our own, so the handlers kept their signatures.

`retract-bench load` at 15,000 edits a second with 1,000 authors, on three peers, before and after the move in turn. The
machine was shared, with a load average of 19 to 29 on 32 cores, so this rules out only a large loss.

| | Peers' CPU seconds, four runs | Keystroke p50, ms |
| --- | --- | --- |
| Before | 47.2, 46.7, 41.6, 44.7 | 12.7, 13.2, 11.7, 21.0 |
| After | 46.4, 43.6, 49.9, 45.4 | 12.9, 11.0, 16.4, 12.5 |

## A keyed edit that two peers take

With a run and a base, both build the same change. Without, each puts it in its own automatic run. The options were
reasoned, and only the last was built.

| Option | Why not |
| --- | --- |
| A run of its own for each such edit, named by the key | An agent's edits would no longer share a run, and a quote without a base is placed in each peer's present text |
| Send all to one replica | It doubles the edit when that replica is cut off with the first copy, or else refuses it meanwhile |
| A replicated rule that hides the second | Every checkout would have to know of keys, and stored documents could read differently |
| **Withdraw the second, as Ctrl-Z does** | |

The copy with the greater name goes. The withdrawal is a function of the two, so all replicas write the same change. The
price is that the choice cannot favour the copy that someone has corrected, and that a receipt given before the two met may
name the one that goes.

## An agent without a run, after a revert

An edit whose base lacks the revert plainly builds on it. One made on a fresh read, at the very place, may be the fifth word
of the sentence or a new attempt. Refusing it always would bar the agent from that place, so only the first is refused. That
is remembered in each peer's memory, since a refusal writes nothing.

## Memory

`tests/limits/trials.py` killed a peer under a 2 GiB cap in five of its first fifteen trials. One was the list of places,
which [the review](../docs/reverts.md) now bounds. In the other four, memory grew after the request had been counted:

| Trial | What grew | Now |
| --- | --- | --- |
| 256 reads of 10 million characters | Each copied the text, and then queued for a worker | The copy counts against its author |
| Four bodies of 32 MiB of tiny values | Parsed values take many times their JSON | Values are counted before parsing |
| 400 sockets that never read | Each held its welcome | Large messages count until they are written |
| 9 million characters pasted before 150 lawyers | A copy for each, under 150 allowances | The peer has a bound over all authors |

Sharing one buffer among the sockets would spare that crowd its reconnection. We left it, since it needs a paste of megabytes.
