# An agent's own sparing sweep ended an acceptance (core-3)

- **Found by** the tester of the core.
- **Showed:** an agent reverted its run, and Kim undid that and accepted it. The agent's sparing sweep of itself changed no text but left the run `open`, and its keyed retry then took the edit back.
- **Cause:** any step of the author's that could bear on an edit counted as withdrawing it or bringing it back. Here that was the cancelling of a revert that had been undone.
- **Fix:** a step counts only if the edit stands otherwise without it, either as its writer saw things or now.
- **Test:** `core_own_sparing_sweep_takes_accepted_work.py`
- **Cost:** up to four readings of a level for each step that an author makes on their own run after its acceptance.
