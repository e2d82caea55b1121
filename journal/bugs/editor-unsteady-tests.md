# Two browser tests that failed now and then

Found by runs of the suite under load.

**A tap after a scroll did nothing** (`review.test.ts`, the phone). That was the product's fault. `ui/aim.ts` refuses a click on a button that has just moved, unless its user
scrolled it. It knew a scroll only by its event, and only if nothing was redrawn in that frame. Now it compares the button's place within its panel.
Random delays of every call did not show it in 56 tries. A redrawing that moves nothing showed it at once, so the test now has that. It also waits for the receipt and the list, which do move the button.

**One connection too many at a long round trip** (`lines.test.ts`). That was the test's fault. Playwright's clock sets `performance.now()` back to 0, so a ping in flight
measured a negative round trip, and the editor's patience fell to 200 ms. With a ping in flight it failed 12 times of 12. The tests now stop only the date.
