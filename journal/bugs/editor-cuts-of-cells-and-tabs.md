# A note that was cut with several cells, or pasted in another tab, arrived as words

Left of wordui-7, which the tester of Word documents in the browser found.

**Cause.** Only the tab that made a cut knew it. A cut of cells leaves the line ends between them, so it was not the clipboard's text.

**Fix.** Tabs share the last cut through the browser's storage, without its words (`sync/sharedCut.ts`). A paste waits until its screen shows that cut. Each cell with an
object is cut and pasted by a request of its own, within one step (`sync/cuts.ts`). If any of them is refused, all are undone.

**Tried in vain.** One paste that names the whole cut, with the line ends typed afterwards. The peer moves all that lies between a cut's ends, and so took the cells' ends out of the table.

**Cost.** Such a paste in another tab shows a round trip later, and not at all offline, where a notice says so. Each such cell takes two more requests.

**Test.** `web/tests/cuts.test.ts`.
