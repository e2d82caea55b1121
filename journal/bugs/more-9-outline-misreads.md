# more-9: the outline misread some ordinary files

**Showed.** Front matter became a heading. A sub-clause after a form feed in the middle of a line was not found, and one after a page's footer got the wrong parent.
The first item on its clause's own line was not listed.

**Cause.** The reader knew no front matter, ended lines only at CR and LF, took `Page 2 of 9` for a paragraph, and read one number on each line.

**Fix.** It skips front matter and such footers, and ends a line at a form feed. `outline/inline.rs` cuts a line before a first item whose second begins a later line of the
same clause, so a list inside a sentence stays one. Such an item can be read and rewritten. A move of it is refused. The editor has the same rules.

**Tests.** Three new cases of `tests/outlines.txt`, for both readers, and `an_item_on_its_clauses_own_line_is_rewritten_like_any_other`. The case "A list that begins on its clause's
own line" expected the fault, and now expects the items. The outlines of 22 real texts did not change.

**Second try.** A footer in other words did put sub-items a level too high. `outline/footers.rs` and its twin in the editor now know a footer by its place: a few words alone,
where a sentence or a list goes on around them. The case is "Running footers in any words".
