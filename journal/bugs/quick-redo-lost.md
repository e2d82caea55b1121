# A quick redo after Ctrl-Z of a paste did nothing, and the clause was gone

Found by a tester of the clients, at 223dd08, in Chromium with a round trip of 300 ms.

**Cause.** An answered undo leaves the outbox's base alone, since typing that waits was made before it. Catching up moves the base, but waits while a move is unshown. So the redo went at a base without its undo.

**Fix.** An undo or redo builds on the last one, for as long as the base lacks that. Typing keeps its old base.

**Test.** "a redo that is pressed before Ctrl-Z of a paste is answered…" in web/tests/undoing.test.ts.
