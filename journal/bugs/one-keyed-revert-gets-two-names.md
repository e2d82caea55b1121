# Two tries of one keyed revert got two names, with no fault

The checker of the promises found it (T1, T5). It came with [reverts that need no quorum](../reverts-need-no-quorum.md).

**Cause.** A peer wrote its copy without asking anyone, and its receipt named that copy even if it held the other by then.

**Fix.** A try that says `resent`, as every client's retry does, first asks the holders. And a receipt names the leading copy as it is after the wait for saving (`Handle::saved_copy`).

**Tests.** `stories/names.rs` in the simulator.

**Cost.** A resent step that its peer lacks takes one round trip more, or about 200 ms while a holder has just fallen silent. A first try takes nothing more.

**Still open.** Two tries at once are two listed changes. Their receipts differ if one is saved before the other has arrived, and those of a restore or its Ctrl-Z always do.

**Why no fix is whole.** Take five holders, cut two from three. Each side saves keystrokes, so each must save the revert, and neither hears the other. One name would need the same bytes on both.
A change's bytes include its parents, and the repairs and levels that follow from them, and the two sides hold different changes. With no fault, a peer could ask before it writes.
That doubles the wait of every revert, and adds a timeout whenever a holder hangs. It was not built.
