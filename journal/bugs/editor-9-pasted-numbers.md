# editor-9: a paste from a web page changed numbers

Struck words now arrive as `~~30~~`, and raised or lowered ones as `500¹` or `500^a^`.

For items 3 and 4 of a list Chromium puts `<ol><li>…</li><li>…</li></ol>` on the clipboard, byte for byte as for a whole list of two, and
the plain text has no numbers. With `start="5"` it keeps the 5. So no editor can know the numbers. Leaving them out would break the paste
of every whole list. The editor counts from the list's start, and when a paste begins inside a list a notice asks for a check.

Tests: the two `editor-9` in web/tests/writing.test.ts.

**Second try.** Items 3 and 4 still arrive as 1 and 2. The test "the last items of a numbered list" is marked as expected to fail.

**Third try.** In Chromium 156 both flavours on the clipboard are still equal for items 3 and 4 and for a whole list of two, so only the user
can know. Such a paste now writes nothing until a dialog has been given the first number of each list that it begins in. The notice is gone.
The marked test asked for 3 and 4 unaided, which no editor can give. It and the notice's test are replaced by two that answer the dialog.
Cost: one more key, also for a whole list that is copied with nothing before it.

**A breaker's round.** Where an inner list follows its item, as some word processors write it, the outer list was numbered from 1 unasked.
A list now asks as it opens. Test: "an inner list which follows its item".
