# more-3: a list item that was typed back is doubled

Fixed.

**How it showed.** An agent drops `rail` from `road, rail, and sea` by quote, and a lawyer types `, rail` back. The revert gave `road, rail, rail, and sea`.

**Cause.** Typing back was looked for past a space, but not past the comma that the deletion had left. So neither the keys nor the search for sites reached the hidden item.

**Fix.** Both now pass a comma or a semicolon, and `Site::typed_around` accepts one that the original has too.

**Test.** `more_list_item_typed_back_doubles.py`, and a story in `retract-traffic/tests/stories.txt`.

**Cost.** None in format. A key before a comma reads the hidden text after it.
