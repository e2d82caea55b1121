# A rebuild forgot the server that it awaited

- **Found by** the tester of the operator's tools.
- **Showed:** after the founder got a new disk or was drained, `status` said Safe and anyone read a document that the awaited backup restricts.
- **Cause:** the wait is in the founder's entry, which a new disk replaced and a drain took out of account.
- **Fix:** a new disk takes the wait over with the entry. A drain of that founder needs `--accept-loss`, and says why.
- **Not chosen:** a copy of the wait in every entry. An operator could then end a wait for a mistyped address only on all servers.
- **Test:** `rebuild_forgets_whom_it_awaits.py`
- **Cost:** that refusal, also in a new cluster without backups. Nobody can know what a server holds that has never come.
