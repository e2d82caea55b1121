# A client's own writes, on any peer

**Problem.** `retract mcp` added a clause, lost its peers, and sent its next edit, to "clause 3", to a peer that lacked the addition. It changed another clause.
The Rust client, MCP and the commands remembered nothing. Python and TypeScript remembered the last reply's `version`, which has three holes:

- An edit's version is its base and itself. So an edit in a second run made the handle forget the first run's.
- An edit with a base was sent without `after`, so the stale peer read its clause's name by that base, where a current one says `conflict`.
- A repeated key gives an old version, and writes that ran side by side overwrote each other's.

## Joining versions

| Option | For | Against |
| --- | --- | --- |
| Clients decode and join them | No change to peers | Versions are opaque, and nothing would drop old heads |
| Clients keep a list, and work out which reply covers which | | Three copies of rules about bases, reads and repeats. It grows with each keyed comment. |
| The reply's version is the peer's present | Short | It has others' unsaved changes, which can die. No peer would then answer. |
| **The header `Retract-After`** | One place, on every write. The peer drops the heads that the write builds on. | One test of ancestry for each write with `after` |

A client drops what it sent and adds what it got. Only writes that ran side by side leave several versions, which `after` takes with commas.

## Where it is kept

| Client | Kept | Why |
| --- | --- | --- |
| The three libraries | By handle | A new handle is the documented way on after a restore. Keeping it by client would break that. |
| Commands, `retract mcp` | In a file for each token, list of URLs and document | Each command is a new process. With the URLs in the name, whoever picks another peer on purpose gets that peer's text. |
| `/mcp` | Nowhere | It has no session. While two machines are out of touch, a call that names a clause must give `version`. |

Refusing every clause's name on a peer that is cut off needs no memory, but would stop an offline laptop.

If all the document's servers are in touch and lack the write, it is gone, as after a restore. A command says so and goes on. MCP fails that one call.

**What was read.** An agent can also take a name from a read that has a colleague's renumbering. `retract mcp` keeps the version that it last showed, and a call that names a
clause and no version waits for that. It may hold unsaved changes that never come, so it binds no read, and the next read replaces it. The libraries need no such rule to be
exact, since their edits name a base, by which the names are read.
