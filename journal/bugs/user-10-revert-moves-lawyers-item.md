# user-10: a revert put a lawyer's item in another clause

**Cause.** A quote's comparison takes in the line ends after it, so that an added clause is whole lines. That put an added item after those line ends, and so after a deleted clause that lay hidden there.

**Fix.** `keep_inside` moves added lines back before the line end, as typing would leave them. A heading, or a clause like the one that follows, stays whole lines.

**Tried.** Doing so for every addition. A new clause would then come before the deleted items of the clause above, and take them over at a revert.

**Tests.** `lines_that_are_added_after_a_quote_go_before_its_line_end`, `user_revert_moves_lawyers_item.py`.

**Still so.** A whole text for the document names no place, so its added lines stay whole lines.
