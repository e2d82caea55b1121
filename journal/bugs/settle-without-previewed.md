# `retract settle` and the clients deleted words that the reviewer had not seen

Found by a tester of the clients, at 223dd08, with no fault.

**How it showed.** A lawyer typed " and undisputed" after a stranded word while a reviewer read the list. `restore` and `remove` deleted it.

**Cause.** Only the editor sent `previewed`.

**Fix.** In Python and TypeScript a spot remembers the version of the reply that listed it. The command's short name covers the spot's text and what its settlements would delete, so it needs no flag. A whole `id` and MCP take `previewed`.

**Not chosen.** Remembering the handle's latest list: a program that lists again, to count what is left, would settle an old spot unguarded. Listing before each settlement and comparing: that is quadratic for thousands of places.

**Test.** `client_settle_deletes_unseen_words.py`, and "a spot that was edited since it was read is not settled" in the TypeScript client.

**Cost.** Settling one spot can outdate another in the same passage, which then has to be read again.
