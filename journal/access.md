# Access, reviewers and laptops

## Who can open a document

The list was one attribute, whose last write won. A removal on one side of a partition was undone by an addition on the other.

| Option | Outcome |
| --- | --- |
| One attribute for each name | The last write still wins between a removal and a re-addition, and "open to all" has no name to write. |
| A counter for each name, as reverts have levels | Removing and adding again on one side outcounts a removal that it never saw. |
| Ask the engine which change had seen which | Each question costs the edits in between, and attributes do not give their change. |
| Each change is an attribute named by its hash, and lists the changes of access that it had seen | Chosen. It needs nothing of the engine, and costs nothing per edit. |

None of the first three was built. Deciding "had seen" with a set of ancestors for each change is quadratic, so the changes are dealt
into chains and each keeps one count a chain. A seeded test plays 300 histories on three copies. Its one failure was its own: two
copies used the same nonce, made the same change, and so had each seen the other's removal.

A stale request is refused, not merged. Merging would be right by the rules, but the sender would get a result that they did not ask
for, with a 200. Names stay exact: folding case would have widened existing lists. Only revocation folds, where too much is the safe side.

## What a sweep covers

A sweep stopped at the time of the peer that took it, so a slow peer left the agent's work behind. No one time works: the fastest
clock takes in later work on a resumption, and the slowest leaves work out. A reading of each peer's clock fails when a clock is set back
after the work, and does not fit in a name. Listing every run first is exact, but would lose what a resumption finds later on a
returning laptop.

So the bound is the slowest server's reading, raised in each document to the date of the author's latest run there. Where clocks agree
that is one number in the name, as before. The rest goes in the sweep's record. A preview does list every run, since there exactness is
the point. What remains: in a document that the sweep has not yet changed, a later run on a slow peer is taken if it is dated before an
earlier run there.

Lifting an author's reverts is several ordinary undos, written in one step and tied by their signature. One change with all the levels
would be neater, but needs a new kind of change.

The first rule lifted only reverts, so a rogue reviewer's undo of a lawyer's revert survived a sweep. An author's steps on one revert
are now counted, and the last is lifted if their number is odd. It also spared any partial revert of a run that someone else had partly
reverted. Whether two parts are the same is now found by trying the undo on a copy.

## Revoking an author

Tokens are made offline, so nothing but its date tells a token made before a revocation from one made after. The greatest of the
servers' clocks would let one fast clock lock an author out, so the median is used. Tokens that a peer has seen are covered by their own dates.

## What a server takes from a laptop

Taking only the owner's changes looks like the whole fix, and strands honest work in two ways. An agent can work on the laptop with its
own token. And a server can push a change to the laptop and then lose it, after which all that the owner types builds on a change that
only the laptop holds. A story shows each.

Signing every change would answer both, at 64 bytes and a signature for each keystroke, with a key for each token. Instead, servers put
a keyed hash on what they send to laptops, and a laptop stores it before taking the change. That costs a laptop one small synced write
for each batch, and traffic between servers one byte a slice. Storing the tokens themselves would have made a stolen folder a set of
live tokens, so the laptop keeps a hash that a server can check by signing the same claims again.

Messages that wait for their seals first shared the room for orphans. One simulated seed in 23,000 showed a laptop whose orphans
filled that room, so that it kept dropping the snapshot with their parents. They now have their own.

Proofs of expired and revoked tokens are accepted. Without signed times, a server cannot tell work done before from work done after, and
refusing would strand the owner's later work too.
