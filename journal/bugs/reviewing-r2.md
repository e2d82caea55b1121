# A sparing sweep cancelled an accepted restore

- **Found by** the tester of reviewing.
- **Cause.** A restore is a step of its own, which neither the redline nor an acceptance of its run named.
- **Fix.** It is one passage of its run, named by its first operation, and is accepted, spared or taken back like any other.
- **Test.** `reviewing_sparing_sweep_cancels_an_accepted_restore.py`.
- **Rejected.** A passage for each place would let a reviewer choose one and lose all, since a restore is cancelled only as a whole.
