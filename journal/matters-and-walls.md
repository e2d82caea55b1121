# Matters and walls

A firm grants access by matter, and must be able to shut one person out of one matter for certain. Until now a document
had only its own list, and a token only a name. [The manual](../docs/firm.md) has the rules. This is why they are built
as they are.

## One function decides

`Register::allows` takes who asks, a document's summary and a deed. Every route names its deed in the table of routes,
and the `Handle` asks before the handler runs. Lists, sweeps and laptops ask the same function. A test reads the routes
from the spec and calls each as a walled person, so a new route is covered on the day that it is added.

A keystroke used to check its token and the document's list. Walls and groups would have made that dearer. A socket now
remembers the node's *revision of rights*, and asks again only when that number has moved.

## Where the records live

| Option | Why not |
| --- | --- |
| A document for each matter | It has 3 to 7 holders. Every other server would have to ask them before it answered about any document of the matter, and could not answer while cut off. |
| Copy the members into each document's list | A wall would take as many writes as the matter has documents, and would miss one that is made meanwhile. |
| A second protocol beside the revocations | It would need the same push, digest, confirmation, wait after a restart, backup and merge at a rebuild. |

So an entry is one line of JSON that travels among the revocations, and gets all of those from them. What had to be added
is size: revocations fit in one message, and a firm's records do not. Their digest has 256 parts, an answer comes in
pages, and lines are appended to blobs of 128 KiB, so a write costs the same however many there are.

With 200,000 entries in 34 MB, reading them at a start took 0.7 s, and a decision for a person in 20 groups 1.2 µs. That is
one run of the test `large_register`, in the test profile on a busy machine.

An entry names those that it replaces. Entries that nobody has replaced stand together, and the strictest counts. No
clock takes part, and the order of arrival does not matter.

## A document names its matter

Filing is an attribute, so it spreads and is backed up with the text that it protects. A server that has the document but
has not heard of the matter admits nobody. The value carries a number, because a laptop that may no longer have the
document never gets the change that filed it, and must still learn that the filing which it is told of is the later one.

## A laptop gets an excerpt

The list of a firm's clients and walls must not lie on every laptop. A laptop is told only its owner's roles, and the
hashes of the names that it must not serve. The hashes hide little from someone who can guess a colleague's name.

## Agents of a person

Disabling someone must stop their agents on a server that has not yet heard of the agent's token, and must mark what those
agents wrote late. A change records only its token's ID. So the ID of such a token starts with a hash of the person's
name.

## Names are compared, and never rewritten

Two encodings of one name are one author, but a change is named by the hash of its bytes. So names are normalised where
they are compared. Walls fold case and spacing too, since a wall that misses is worse than one that catches a namesake.

## A move that raced a wall

An office that is cut off lets a walled owner move a document out. An edit of hers is only marked, but a move must not stand.

| Option | Why not |
| --- | --- |
| Ignore each filing by someone who is walled now | It undoes honest moves from years before. |
| Mark the filing as edits are, and ignore marked ones | A filing's number would have to fall, and laptops and damaged copies rely on its rising. A server that was away also marks first and is corrected later, which for a move would open the document in between. |
| Keep the former matters in the summary, and decide at each call | Lists, laptops and views all read the matters, and lifting the wall would move the document again. |
| **A server files it again** | Chosen. It is one more filing, so nothing else needs to know. |

A move is late if its date is no earlier than the wall's, *and* this copy did not hold it then. The date alone could undo a move
made a moment before, by the error between two clocks. The copy alone would undo every move that a server missed while it was off.

A server also tells another of a filing ahead of a long backlog. That notice used to replace the matters, and would have let her in
until the move itself arrived. Now it only adds to them.

A grant is of the same kind: an owner who is removed could add `group:*`, and be back. So an entry names its author's token and the
cluster's time, and a server puts back what a late one replaced. That is dated as the late entry was, which reaches the grants
and edits of whom she let in. All servers write the same bytes.

The records come in pages, by hash, so a new server can have a removal without the grant that followed it. It would take honest
work for late. So nothing is judged by the records until a server is briefed.

## What a deed is judged by

A grant or a move was judged by its date and by whatever records the judging server had. Five stories showed that to be wrong in
both directions: late deeds stood, and honest ones were undone.

**The date.** A server that restarts while cut off has only its own clock.

| Option | Why not |
| --- | --- |
| Refuse grants and moves until it knows the cluster's time | An office could not add a member after a power cut. |
| Store how slow the clock was | A clock is most often wrong because of the restart. |
| Date the deed at the heal | An owner who hands over and then leaves there would have her handover undone, since her leaving keeps its true date. |
| **Date it again once the time is known, as a revocation is** | Chosen. The list of what awaits a date, its file and its spreading were there. |

If the clock was set forward meanwhile, that cannot be told from a sleep. A revocation then takes the earlier reading and a deed the
later, but never later than a revocation that followed it on that server.

If the server restarts again first, only its wall clock links the two processes.

| The deed's date | Why not |
| --- | --- |
| The last start, which is the latest possible | Tried first. With all clocks right, it undid an honest deed whose author was removed between the deed and that start. |
| The time that the deed bears | A clock that is slow through both restarts would save a late deed. |
| **The last start, less what the wall clock says has passed** | Chosen. It is right whenever the clock's error is the same in both processes, and wrong if the clock was set between them. |

A backup has nobody to date a deed again, so it leaves out the stand-in date, and the time that the deed bears counts.

**The records.** A deed now names its *grounds*: the standing entries on its author. A server that lacks one, or one that those
replace, does not judge. That also lets the rule be "no later grant counts", which ends circles of any length. Without grounds that
rule would undo a deed that followed its author's return by less than the error between two clocks.
The other design was to ask all neighbours before each verdict. It covers edits too, but a read would come before its marks.

**Still open.** An edit has no grounds, so a missed return marks it. And two servers that restart cut off and agree take their time
for the cluster's. They would have to keep deeds and revocations undated until they have heard a majority.

## Dropping sign-outs

Dropping by each server's clock would make the digests differ for ever, and an old disk would bring all back. So the set has one
more line, the *horizon*, of which the latest counts. All that expired before it is dropped, in any order. A sign-out moves it, by
whole days. If clocks were once far ahead, a sign-out that would be dropped at once is kept for good.

## What a decision costs

Counted by callgrind on one peer, in the test profile, for a person in 20 groups and a matter of 52 members with a wall.

| | Instructions |
| --- | --- |
| One decision | 6,800 |
| Decisions in 1,000 keystrokes | None. Each keystroke compares the revision of rights, for 130, in a matter or outside. |
| A keystroke's look for late edits, once the cluster has any revocation or wall | 1,500, in a matter or outside. Revocations had that before. |
| Noting a token's groups | 32,000. It was on every call, and is now once for each token. |
