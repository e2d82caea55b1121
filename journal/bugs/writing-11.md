# writing-11: Pastes dropped numbers made by CSS

Found by the tester of writing in the browser.

**Cause.** Only `list-style-type` was read.

**Fix.** Counters are worked out if the copy has its sheet. Chromium's copy has none, so the editor warns if an element counts, an ordered item has no number, or the text cites a form of number that the list lacks. Other uses of `::marker` leave no trace in a copy.

**Test.** `web/tests/pasting.test.ts`, under this bug's name.
