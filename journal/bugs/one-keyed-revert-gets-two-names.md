# Two tries of one keyed revert got two names, with no fault

The checker of the promises found it (T1, T5). It came with [reverts that need no quorum](../reverts-need-no-quorum.md).

**Cause.** A peer wrote its copy without asking anyone, and its receipt named that copy even if it held the other by then.

**Fix.** A try that says `resent`, as every client's retry does, first asks the holders. And a receipt names the leading copy as it is after the wait for saving (`Handle::saved_copy`).

**Tests.** `stories/names.rs` in the simulator.

**Cost.** A resent step that its peer lacks takes one round trip more, or about 200 ms while a holder has just fallen silent. A first try takes nothing more.

**Second fix.** Two tries were still two entries in history, and two names in a run's `reverted_by`. `Document::listed_as` now gives the copy that receipts name, and lists, `undoes`, `undone_by` and `lifts` use it.
A peer's own cancellation of a copy is listed as the step that caused it. A restore and its Ctrl-Z name the leading copy on their receipts, as other steps do. Any copy's name still works in a path and as a `prefix`.
It costs nothing in a document without copies, and changes no stored byte. A peer of e710879b lists both.

A copy is left out only if it gave way, or the leader's entry says all that its own would. Merging two entries was not built: a report belongs to one change, so the places of the runs that only the other took back would have been hidden.

**Why first receipts can still differ.** Take five holders, cut two from three. Each side saves keystrokes, so each must save the revert, and neither hears the other. One name would need the same bytes on both.
A change's bytes include its parents, and the repairs and levels that follow from them, and the two sides hold different changes. With no fault, a peer could ask before it writes.
That doubles the wait of every revert, and adds a timeout whenever a holder hangs. It was not built.
