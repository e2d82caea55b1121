# user-1: a quote landed in a number that had since changed

**Showed.** `$500` to `$750` at an older base turned a lawyer's `$500,000` into `$750,000`. A clause was rewritten after a sentence was added at its end.

**Cause.** Staleness looked only for edits strictly inside a passage. The place that a move named was not looked at at all.

**Fix.** Each edit records what it named (`Naming`), and `since.rs` follows that into the present text. A quote must still begin and end on the
edge of a value. A clause that is rewritten, moved or moved beside must still be exactly one clause of the present outline. A stale quote or move gets
its second chance in the present text, as before.

**Tests.** `typing_at_the_edge_of_a_quote_or_clause_makes_it_stale_if_it_now_means_more`, the tests of `since.rs`, `user_quote_lands_in_changed_number.py`.

**Cost.** If anything changed since the base: a pass to build the present text, and two more outlines where a clause is named, off the loop.
A move whose clause has changed at an edge is now refused while a replica is out of touch, like a stale quote. The clients send it again.

**Second try.** Ten other ways to lengthen a value (decimals, a scale word, digit groups, a prefix, a sign, a time, Chinese numerals, digits after a bold mark) and a new sub-item. All were refused.
