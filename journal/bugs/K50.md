# K50: two restylings of one word that met late merged as characters

Known from the design of hidden marks. Two italics gave `__Fees__`, which is bold.

**Cause.** A tab mends only races with its own recent restyling. It forgot that at a reload, and its 10 s could run out while its peer was cut off.

**Fix.** A page finds its restylings in the stored outbox. The 10 s start when the tab is saved and in touch again.

**Still open** if neither tab has the document open, since a closed tab's typing is sent without any text. Mending with no time limit would undo an agent's deliberate `__`.

**Test.** `web/tests/racing.test.ts` has the reload, and `known.test.ts` the rest. No test has the partition.
