# Sweeps and lists ignored an alarm of lost edits

Found by a tester of the operator's tools. An agent's intact edit waited for a change that was damaged on every disk. A sweep was `complete` without it, and a restore then brought it back.
With the import lost, a list was `whole` without the document.

**Cause.** Lists go by summaries, which have only what could be applied.

**Fix.** A server with a loss that nobody has accepted does not vouch for a list by author, nor for any list if the import is lost. It is named as `unreachable`, and still gives what it has.

**Test.** `operate_sweep_is_complete_despite_lost_edits.py`.

**Cost.** No sweep is `complete` until the change returns or `accept-loss` is run, whoever wrote it.
