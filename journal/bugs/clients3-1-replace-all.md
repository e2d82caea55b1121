# Replace all joined paragraphs, took every dash for one, and retyped words that it did not change

Found by the tester of the clients (clients3-1, 2 and 13, and two leads). 0.5.0 has them all.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two spaces replaced by one joined every paragraph. | Any typed space stood for a wrap, also at the ends of the words, and a blank line counted as a wrap. | A blank line wraps nothing. Spaces at an end find no fewer than were typed. A wrap that one of them finds stays. |
| `—` replaced every hyphen and minus sign, and a table's `---`. | Dashes were always alike. | Signs that are typed without a word find only themselves, apart from `'` and `"`. Only a pattern finds the line under a table's headings. |
| After `shall not` became `must not`, a revert left an agent's `not`. | The whole match was sent. | Words that are the same stay, wherever they are in the match. Where it has links or typed marks, those at its ends do. |
| `[b]: /legal/terms` and `src="/terms/a.png"` were changed. | Only addresses with a host were known. | They are addresses. |
| A pattern deleted a Word file's notes, and changed addresses. | CodeMirror made those edits itself. | They go the way of all others. A group such as `$1` can keep a note. |

**Left.** In a Word file, words that are put before all of a match retype its first word, so that they take its format.

**Tests.** `web/tests/replacing.test.ts`, and the last of `web/tests/objects.test.ts`.

**Cost.** Nothing.
