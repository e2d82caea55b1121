# A correction that `original` had deleted still held a third run's words

Found by the judge of generated drafting. A later revert of that run left `Quarter .`, and kept the original `Late` away.

**Cause.** The choice deletes the correction's letters. Its edit stays in effect, and so did its claims.

**Fix.** The choice is followed by an operation that releases them, and ends with it (`review/overruled.rs`).

**What failed.** Putting the release into the choice itself. Replicas refuse that, since a standing could depend on itself. So the release outlasts a choice that a concurrent reviewer beats.
For that reason only claims are released that change nothing at the time. A later revert there still has its repairs.

**Tests.** `B-correction-that-original-deleted-still-holds` and `a-correction-that-original-deleted-holds-nothing`.

**Cost.** One operation for a passage whose corrections hold other runs' words.
