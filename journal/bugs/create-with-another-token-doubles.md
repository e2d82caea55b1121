# A keyed create that was sent again with another kind of token doubled the text

Fixed. A tester of the core found it.

**How it showed.** Ada's keyed create got 202 on a server that was cut off. She sent it elsewhere with her admin token, and got the same ID. After the heal the text showed twice.

**Cause.** Two copies of an import were one only because they were the same bytes. Those hold the author's kind, and the document's ID does not.

**Fix.** Imports that carry one key are merged as the copies of a keyed edit are. A fixed kind would have changed the bytes that 099a588 wrote for agents and admins, and a kind in the ID
would have made two documents.

A document that an earlier release left doubled stays so if someone edited it in that state. They may have deleted one copy by hand, and merging would carry that over to the other.
If such an edit turns up after the merge, the merge is released.

**Tests.** `a_text_that_was_imported_twice_shows_once_with_the_edits_of_each_side`, `imports_stay_as_they_are_once_someone_has_deleted_one_under_earlier_rules`, `promise_create_with_other_token_doubles.py`.

**Cost.** If both sides have edited, one side's edits are written again, a change each. The withdrawn import stays in the history, and in the list of runs.

**The fix caused a loss,** which its tester found. A text that 099a588 had left doubled, and nobody had edited, still showed twice after the upgrade, since copies merge only when a document grows. Deleting one copy then
set off the merge, which withdrew the other. The rule had looked only at edits of earlier releases. Now any edit that was made while both copies showed leaves them as they are:
`imports_stay_as_they_are_once_someone_has_deleted_one`.
