# editor-10: four small ways to misplace typing

| Fault | Cause | Fix |
| --- | --- | --- |
| A line cut with no selection pasted mid-line in a CRLF file | CodeMirror pastes a line only if it returns unchanged, and its `\r` was filtered on the way in | It is filtered on the way out too |
| Typing went before a byte order mark | The mark was a character like any other | Edits and the caret stay after it |
| Two offline tabs swapped their typing | Each took the latest shelf | A tab remembers its own |
| Ctrl-Z after Replace all did nothing | The focus was in the panel, which had no such key | It has, unless the user was last typing in a field |

Tests: `editor-10` in web/tests/writing.test.ts, outbox.test.ts and undoing.test.ts. Cost: a duplicated tab waits 1.5 s for a shelf that its original holds.
