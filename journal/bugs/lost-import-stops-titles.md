# One lost import stops every lookup by title

**Open.** Found by a tester of the cluster's fixes. With one document's import damaged on all its holders, `retract cat TITLE` was refused for every other document,
and the error said that servers which were up "did not answer".

**Cause.** The fix in [claims-ignore-lost-edits.md](claims-ignore-lost-edits.md). Such a server vouches for no list, and a title is taken only from a whole list.

**Done.** The messages now say that the answer was not full, and a refused title points to `retract status`. An ID or `--stale` works, and `accept-loss` ends it.

**Why it stays.** The lost document may have that title. Undoing the fix would call a list `whole` that lacks a document, which is a wrong answer where this is a refusal.
A reply does not say why a server is named, so a command cannot treat the two reasons differently.

**Test.** `operate_lost_import_stops_titles.py`.
