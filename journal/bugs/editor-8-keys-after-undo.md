# editor-8: keys right after an undo landed on its wrong side

Unsent typing won every tie when it was rebased, also against the user's own earlier undo. It now goes after an undo or redo. A paste
was not rebased at all, and the peer put it before the text that a redo restored, so it now is.

Tests: `editor-8` in web/tests/undoing.test.ts. No cost. Typing still goes at its old base during an input method's composition, or if
text has moved in the same round trip.

**Second try.** A word composed with an input method straight after Ctrl-Z, at 400 ms each way, lands after the restored text. It is now a test.
