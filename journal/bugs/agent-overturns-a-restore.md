# An agent that is no reviewer overturned a person's restore (core-4)

- **Found by** the tester of the core.
- **Showed:** an agent reverted its edit and undid that, and Kim restored the version between. The agent undid its undo twice, and its `900 days` was back. A second undo of its revert did the same.
- **Cause:** that restore only cancels the agent's undo. The check of rights looked for reviewers' steps on the run itself, and found none.
- **Fix:** it also finds the restores and take-backs that left the edits out by cancelling a step, unless an undo has lifted them since (`holders_from_above`).
- **Test:** `core_agent_overturns_a_persons_restore.py`
- **Cost:** an agent's undo reads the steps above each target that it would lift.
