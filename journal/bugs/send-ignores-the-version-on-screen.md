# Send gave the present text while an earlier one was on screen

**Found by** a tester of the editor.

**Cause.** The dialog always asked for the live session's version.

**Fix.** It asks for the version on screen, and says so. It starts at Clean, since the last exchange may be later, and lists every shared comment, since one that is detached now may have its words there.

**Test.** `web/tests/versions.test.ts`. **Cost.** None.
