# writing-11: Pastes dropped numbers made by CSS

Found by the tester of writing in the browser.

**Cause.** Only `list-style-type` was read.

**Fix.** Counters are worked out if the copy has its sheet. Chromium's copy has none, so the editor warns if an element counts, an ordered item has no number, or the text cites a form of number that the list lacks. Other uses of `::marker` leave no trace in a copy.

**The rest has no fix.** Three pages whose `::marker` drew `2.`, `(b)` and `7.2` gave the same clipboard in Chromium 156, byte for byte and in every type. A paste has no other input, so it is wrong for at least two of them.
Asking at each pasted list would only be a warning, and would hold up all the lists that are right.

**Test.** `web/tests/pasting.test.ts`, under this bug's name.
