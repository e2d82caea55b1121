# Clients stayed with a machine that was cut off

**Found by** a tester, with ten peers on one machine and one on each of two others.

**How it showed.** A revert and a read failed with `missing_changes`, and an edit stayed unsaved, although two machines were well.

**Cause.** The one more peer that a call asks was the next in the list, and the Rust client sought a ready peer among the first eight only.

**Fix.** After an answer that it cannot use, or a second silence, a call asks the others' health, 64 at a time, and takes the first that is ready on another machine.
The reply has a mark of the machine for that, in a header, since callers compare its body. A URL's host would not do: proxies and test clusters share one. The editor's socket asked all its peers already.

**Tests.** `client_stays_with_a_cut_off_machine.py`, and `a_call_leaves_a_machine_that_lacks_changes_however_many_peers_it_has` with its like in TypeScript.

**Cost.** One round of health calls at such a change of peer, if there is a choice. Leaving a dead peer takes no longer.
