# Buttons looked ready while an answer was about to move them

Found by the browser tests, whose real clicks were now and then refused as too early. They had been [replaced by scripted ones](../browser-test-races.md), which hid it.

**Cause.** A button that writes refuses a click for half a second after it has moved, and shows meanwhile that it is waiting. But it showed as ready while the page was
still loading things that go above it. So a click that was aimed at a ready button could be refused, with no colleague involved:

| What came late | What it moved |
| --- | --- |
| A run's clauses, which could wrap onto a second line | Every button of its preview |
| The four lists of the Runs tab, one by one | The cards below each |
| A receipt's report, and the next preview or list of places after a step or a choice | Undo, and all below the receipt |
| History's lost choices | Undo |
| The check in Send, the comparison of a reply, the list of matters | The dialog's button |
| A sweep's count of accepted changes | Take back |

**Fix.** The clauses stay on one line, and the Runs tab shows its lists together. For the rest, whatever awaits such an answer draws `Awaited`, and the buttons around it show
as waiting until it has come. They refuse no more clicks than before. The scripted press is deleted, so every click in the tests is the browser's own again.

**Tests.** The whole browser suite, with `ANSWERS_MS=700`.
