# The checker took a settlement's state for its run's

Fixed. The fault was in the checker.

**How it showed.** `SEED=102 FAULTS=0 DISKS=1 MIXED=4` of `random_faults` failed at f697a0f: "peers say of run … reverted={false, true}". All replicas gave the same answers.

**Cause.** Two reviewers reverted one span at once. The second chose `original` and found it taken back, so its request was written as a settlement, and its reply named that.
An undo lifted both, and a third request took the span back again. The settlement then rightly read `restored`, and the checker held that against the run.

**Fix.** A report in the record says whether it is a settlement's, and such a report makes no claim about the run. The text is judged as before.
`only_a_revert_that_was_written_as_a_settlement_may_be_lifted_alone` tests both sides.
At first the peer's word was enough, which would have excused a plain revert that was written as a settlement. A reviewer must now have made a choice for that run.

**Not fixed.** The checker still expects an undo of such a reply's `revert` to restore the run, though it lifts only the settlement. No run has shown that.
