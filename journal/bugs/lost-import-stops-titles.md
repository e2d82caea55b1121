# One lost import stopped every lookup by title

Found by a tester of the cluster's fixes. With one document's import damaged on all its holders, `retract cat TITLE` was refused for every other document.

**Cause.** The fix in [claims-ignore-lost-edits.md](claims-ignore-lost-edits.md). Such a server vouched for no list, and a title is taken only from a whole list.
The server did know the title, from the stored summary, but the load replaced that summary with an empty one.

**Fix.** The copy keeps its last title, as it kept its readers, and puts in doubt only the lists that would have had it. The readers count too, or the doubt would tell a stranger
which words a restricted title has.

**What is still refused.** With no summary left, or a change of title or access that was stored after the last one, the document may be in any list.
An ID or `--stale` works then, and `accept-loss` ends it.

**Not chosen.** Letting the command go on whenever the named servers are up. If the lost document has that title, an edit would go to its namesake.

**Tests.** `operate_lost_import_stops_titles.py`, `a_lost_import_puts_in_doubt_only_the_lists_that_had_its_document`, `but_all_if_its_title_or_readers_changed_after_its_last_summary`.

**Cost.** If a later rename is lost along with the import, and no summary had it, a list by the new title is `whole` without the document. So it is when only a rename is lost.
