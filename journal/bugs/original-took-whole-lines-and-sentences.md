# `original` deleted a colleague's line, or a sentence that had lost its end

Found by the judge of generated drafting. The choice listed the words that it deleted.

**Cause.** Others' text was spared sentence by sentence, as it reads now. A line of one-word sentences held none, and neither did a sentence that someone had since joined to the next.

**Fix.** `Survey::sides` also spares a line that is all theirs, and reads the text as it was when each lost full stop was written, for up to eight of them.
An old word is written again only if a spared letter lies inside it. It then goes with its writer's revert.

**Tests.** `B-original-deletes-a-colleagues-line-that-it-lists`, `original-spares-a-sentence-that-has-lost-its-end`, `original-spares-a-sentence-that-was-joined-to-the-runs` and `original-writes-no-word-again-that-nothing-parts`.

**Cost.** One more reading of a contested passage's margin for each such stop.
