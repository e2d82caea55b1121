# Three buttons of the editor did nothing, or the wrong thing

**Found by** a tester of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| While a sweep was incomplete, clicks on Undo and Resume were dropped without a word: 8 of 10 on a slow line. | The page's own requests for progress counted as being busy. | They no longer do, and their late replies are ignored. An undo does not wait for a resume either. |
| Replace wrote under "Preview only". | Only Replace all asked whether the page takes typing. | Both ask. |
| With an earlier text on screen, Export gave the present one. | It read the live page. | It gives the text on screen. |

**Tests.** The last three of `confirming.test.ts`.

**Left as it is.** A second **Take back** within one round trip of the first is dropped, as a double click must be. The button says "Taking back…" meanwhile.
