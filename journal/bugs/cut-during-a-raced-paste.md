# A cut during a raced paste doubled a colleague's word

**Found by** a tester of the clients, with a random test of moves in two browsers over a slow line.

**How it showed.** Ben's word raced Ana's cut, and showed at the start of the next line. Ana pasted, and cut that next line before the answer came.
The word ended in both lines, and a revert no longer found an agent's words in the second.

**Cause.** The first paste takes the word along, so the waiting cut is rebased to take less than the clipboard holds. The peer takes a paste for a move only if it
equals one cut exactly. The author of the fix found the mirror image: if the line just pasted is cut again, the word that arrives in it split the cut in two,
stayed behind, and again the paste was a copy.

**Fix.** A rebased cut whose paste is waiting takes all that it now covers, as a drag does. If that differs from what the screen showed, the first paste of the old text is sent as the new,
and the screen follows, as for any `adjusted` paste (`Outbox.fitPaste`). A plain deletion is not widened, so it spares the colleague's word.

**Tests.** "is cut before a raced paste is answered" in `web/tests/moves.test.ts`, and every range of a cut in `session.test.ts`.

**Narrowed.** At first every rebased cut was widened. A cut that was never pasted then deleted a colleague's word that had arrived inside it, unseen. Now it is widened only if its paste is waiting too.
Otherwise that word stays behind, and the paste is a copy. A test is marked open for that, in place of the browser's case that the wider fix passed.

**Limit.** The stored outbox holds no deleted words, so a reload between that second cut and its paste forgets the difference, and the paste is a copy. A test in `session.test.ts` is marked open for it.
