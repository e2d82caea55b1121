# A revoked token shares a comment (service-8)

- **Found by** the tester of the service.
- **Showed:** on a cut-off peer it shared a colleague's internal comment, and the next export sent that.
- **Cause:** servers judged only edits, steps, titles and access against a revocation or a removal.
- **Fix:** they judge comments and acceptances too. A sharing that has lapsed is ignored, and so is `shared` in a comment that has. Withdrawing a sharing always counts.
- **Test:** `service_revoked_token_shares_and_accepts_unmarked.py`
- **Cost:** a peer of e710879b still counts such a sharing until it is upgraded.
