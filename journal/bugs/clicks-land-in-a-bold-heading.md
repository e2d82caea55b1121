# Clicks and End put the caret in a bold heading

**Found by** a tester of the clients. Release 099a588 has it too.

**How it showed.** On a line such as `**3. Users**. Customer may`, 20 of 25 clicks on the later words put the caret after "Users". So did End, and Shift-End
selected backwards. Typing and Delete then hit the wrong words.

**Cause.** Hidden marks had `font-size: 0`. CodeMirror searches a line by the boxes of its parts, and one without a height misleads it.

**Fix.** The marks keep their height, and lose their width to a negative letter spacing. Tried in Chromium only.

**Test.** `caret.test.ts`.
