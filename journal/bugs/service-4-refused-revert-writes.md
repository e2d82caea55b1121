# service-4: a revert that got 400 was partly made

**How it showed.** `{author, choices}` with a wrong passage was refused after the author's reverts had been undone.

**Cause.** The lifts were written before the revert was checked.

**Fix.** `write_with_companions` drafts all the changes of a revert or an undo on a copy, and then writes them in one step.

**Test.** `service_refused_revert_writes.py`.

**Cost.** A copy of the document, only for a request that takes several changes.

**Second try.** A revert of an author who had lifts, with a wrong or malformed passage, `previewed`, `since`, key or reason, got 400 and left the version as it was.
