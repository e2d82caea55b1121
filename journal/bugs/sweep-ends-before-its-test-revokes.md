# A sweep ended before its test had revoked its token

- **Found by** two runs of CI on an otherwise idle machine.
- **How it showed.** `a_sweep_stops_when_its_token_is_revoked` found all 60 documents reverted at the revocation.
- **Cause.** The test's. It has 5 s to revoke, while the sweep waits to save its first 48 documents, and it spent them reading all 60 to see that the sweep had begun.
  Beside the other tests at a load of 105, that took 2.5 to 4.9 s in four tries. Alone, or with its cores crowded, all took under 1.2 s, which misled us.
- **Fix.** It stops reading at the first document that is reverted, which took 0.1 to 0.4 s in the same run. No assertion changed. Nobody else has read this change.
- **Cost.** None.
