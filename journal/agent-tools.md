# The tools for agents

**Problem.** Agents fail at editing in known ways: they miscount offsets, repeat a call that timed out, choke on a long
read, and go on writing after their work was rejected. The tools had to remedy each in one further call, and had to work
on any peer, since the peer that an agent started with can die.

No language model has driven these tools yet. The evidence is `tests/test_mcp.py`, which scripts each mishap through the
official Python SDK, over both transports and both the old and the new handshake.

## No state in the server

The first idea was a session that remembers the agent's open run and its last read. It would have saved two arguments.
It was not built, because of this reasoning (not measured): a session lives on one peer, and dies with it, and the newest
MCP version has no sessions at all. So the agent passes `run`, and for a rewrite the `version` that it read.

That left two things that seem to need memory.

**Retries.** An agent will not reliably choose keys. Without a key, repeating `to fraud` → `to fraud or theft` still
matches, and applies twice. So the key defaults to a hash of the run and the edits. At first that took every
identical edit in one run for a retry, so A to B, B to A and A to B skipped the third. The remedies, compared by reasoning:

| A repeat is a new edit if | Why not, or why |
| --- | --- |
| The run has any later edit | An agent sends two calls at once and repeats the one that timed out. That would double it. |
| The first call's result is gone | A lawyer changes it back, and a late retry overrides them. |
| **Both** | The agent itself has moved on, and there is nothing to double. |

"Gone" is judged by counting the quote and its replacement in the text then and now, which costs two reads and only on this
path. The new edit's key is made from the first one's change, so its own retry is found again on any peer.

Thinking this through showed an older fault. A quote at a base was held to be fresh if the text since was equal, also where
someone had changed the words and changed them back. The edit then deleted the hidden first words, and `30` became `6030`.

This clashed with failover. An edit may move to another peer only if it names a `base`, so each call reads a fresh one.
But `base` was part of a key's content, so the agent's retry would have been refused as `key_reused`. The API now leaves
`base` out of the content when every edit is a quote.

**Telling a reverted agent.** An edit's reply carries the reverts of its run, but the agent's next call may be a read.
So every tool first asks for the caller's latest run in the document. With that and the look-up of the document, a tool
makes two requests beside its own, and a whole call on a small document still takes 1 to 3 ms. The notice repeats until
the next `start_run`. A revert of an older run than the latest is not announced; `list_runs` shows it.

## A wrong guess: calling the peer's own URL

`/mcp` first used the ordinary client against the URL of the peer that served it. Every test passed, since all used
plain HTTP. Tried by hand with a certificate from a private authority, it retried for 15 s and failed with
`UnknownIssuer`: a server need not trust its own certificate. The client now has an in-process transport that hands
requests straight to the API's router, so the tools still pass through the same token checks and limits. The test of
the sample config file covers it.

## What real contracts showed

The sample contract hid two faults. They came out when a script read every clause of three public contracts by its
name in the outline, and sent it back unchanged with bare line feeds.

- In the Series Seed agreement, 14 of 101 names were ambiguous, since each exhibit numbers its clauses afresh, and the
  error listed the candidates by the same name. A name that stands twice now has its heading too, and then a count.
- With Windows line ends, the unchanged clause was an edit: it turned CR LF into LF, in the agent's name.

After both fixes, all 206 clauses read by name and come back as no change, with either kind of line end.

## Replies

Lists and texts are cut at 12,000 characters, with `next_from`. The figure is a judgement: about 3,000 tokens, and more
than most clauses. Passages in a list are cut at 2,000. At first that cut also applied to the clause in a stale rewrite's
error, which would have made recovery in one call impossible for a long clause, so there it is 12,000.

Unknown arguments are refused. With the usual leniency, `revert` with `section` for `clause` would take back the whole run.
