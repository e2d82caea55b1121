# Two people who began a line at once got one line

**Found by** a tester of the editor: Ctrl-End, Enter and typing within 250 ms gave `3. Ben.2. Anna.` in 3 of 6 runs.

**Wrong guess.** That the two inserts tie in the engine. A test of 1,600 such races passed unchanged, and is kept. Stepping two browsers through each order showed three causes.

| Cause | Fix |
| --- | --- |
| A caret that was put at a line's end stayed in front of a colleague's next keys there, so Enter split their line | It stays at the line's end until its user types (`editor/carry.ts`) |
| A colleague's Enter on the user's new last line was taken for one on the line above, and pushed her caret onto his line | Not on a last line that she has just begun |
| An Enter at the end of the line above was turned past the colleague's fresh line end, so their next keys landed before it | It is not turned if another run's last key was an Enter that left an empty line there (`rules/turns.rs`, rules 6) |

Stopping just before that line end was not enough where blank lines part the paragraphs, since the colleague's caret is on the first of those. Not asking for an empty line failed seed 487 of the paragraph stories.

**Tests.** `web/tests/newLines.test.ts`, `retract-text/src/tests/new_lines.rs`. **Cost.** One look-up for each line end that an Enter passes.

## Two smaller ones from the same tester

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A clause that was pasted at a heading's start stayed a heading after Enter | Enter within a heading gives two | Enter at the end of such a paste gives it its own look back | `newLines.test.ts` |
| Replacing `us` made `the THE COMPANY` of `the US` | Any match in capitals was taken for emphasis | Up to four capitals that are no known term, outside a passage in capitals, are an acronym. Replace all leaves it and says so, if the text has the word too. | `replacing.test.ts` |
