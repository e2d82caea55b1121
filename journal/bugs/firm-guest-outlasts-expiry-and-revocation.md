# A guest's token for one hour makes an agent's for 30 days, which outlives the revocation of the guest's

- **Found by** the tester.
- **Showed:** A person with a short-lived token, such as a guest, can make an agent's token that lasts 30 days. Revoking their own token does not end it. `revoke --author` and `user disable` do.
- **Cause:** `agents::create` took neither the expiry nor the ID of its maker's token.
- **Fix:** unless the maker signed in, the agent's token ends no later than theirs, and names it in a claim `parent`, whose revocation the gate checks too. Sign-in is exempt, since an agent must work overnight and signing out is a revocation. `GET /v1/tokens` with another of the maker's tokens still lists such an agent until it expires, and its edits in a cut-off office are not marked.
- **Test:** `firm_guest_outlasts_expiry_and_revocation.py`
