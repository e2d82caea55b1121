# Small things that the page got wrong

Found by a tester of the editor.

| How it showed | Cause and fix | Test in `web/tests` |
| --- | --- | --- |
| A receipt said "Nothing is left to settle" above "1 place to settle". | It was read again only after a review step. Now also when the list of places changes. | `receipts`: "a receipt counts a place that later typing makes" |
| History called the undo of a restore "part of a run". | An undo does not say what it undoes, so History looks that up. | `versions`: "History calls the undo of a restore by that" |
| A sweep's second preview kept the old count of accepted changes, and a reader was offered the button. | They were counted once for the page, and are now for each preview. | `reviewing`: "a sweep's second preview counts…" |
| A reader's page slid while someone typed at the start of a long paragraph above the window. | The paragraph's start was held still. Now the first character in the window is. | `details`: "a reader's page holds still…" |
| Scrolling was slow for half a minute with hundreds of run cards. | Naming one run's clauses drew every card. Each run now has a signal of its own. | None, and not measured again |
