# Three things outlived a change of rights

**Found by** the engineer who built matters, from reading the code. Their tests are in the simulator's `stories/leaving.rs`.

| Showed | Cause | Fix |
| --- | --- | --- |
| An edit that raced a member's removal was not marked. | Only walls and disablings had a date. A run also names no groups, so nobody could tell whether another entry let its writer in. | Removals and lesser roles are dated. The records note each group that a name has shown, and an edit is marked once no entry can admit its writer. |
| An agent kept its maker's groups for up to 30 days. | They were copied into its token. | A sign-in records the groups if they have changed, and an agent has those. |
| Each sign-out stayed among the 200,000 revocations, which 500 lawyers fill in under two years. | The set only grew. | A sign-out names its token's expiry, and is dropped a week after that. |
