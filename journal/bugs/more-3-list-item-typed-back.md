# more-3: a list item that was typed back is doubled

Open. Not tried yet.

**How it shows.** An agent drops `rail` from `road, rail, and sea` by quote, and a lawyer types `, rail` back. The revert gives `road, rail, rail, and sea`.

**Likely cause.** Typing back is recognised only on the side of the comma where the deletion fell. It belongs with [the holds](revert-5-holds.md).

**Test.** `more_list_item_typed_back_doubles.py`.
