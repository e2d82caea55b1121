# A restore shared its level with a later sweep or span

- **Found by** the model of steps, in stories of three steps.
- **Showed:** Ann restored the version before an agent's run, and Bob swept that agent. Ann's undo brought the agent's words back, although Bob's sweep stood. With a revert by span in place of the sweep, either undo lifted both.
- **Cause:** a restore names edits in a way of its own, so as to share no level. But a take-back held a run under whatever names it found it held, and a span took the name under which its edits stood reverted.
- **Fix:** neither takes a restore's name. A take-back holds such a run whole, or by the restore's edits without their opening.
- **Test:** `retract-text/tests/steps.rs`.
- **Cost:** none.
