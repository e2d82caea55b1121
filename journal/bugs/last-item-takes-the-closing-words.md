# The last item of a decimal list took the words that close the list

**Found by** a tester of the clients, at six places of one real contract.

**How it showed.** Items 2.3.1 to 2.3.4 are followed by "and subject to ... the Buyer will indemnify". Rewriting or deleting 2.3.4 deleted that indemnity, and
moving 2.3.4 carried it into the list. Each was called a success.

**Cause.** Only items in brackets were checked for words that close their list, and only below a line that was short.

**Fix.** For the last item of any list that goes on with its parent's sentence, a paragraph that does not begin a sentence is in doubt. A write that would
drop or move it gets `ambiguous`, as contracts.md promises. The outline is unchanged.

**It caused a refusal,** which a tester of the fix found: a last clause with its own bullets or an address could no longer be rewritten, deleted or moved.
What follows an item's own colon is now its own, unless it stands further left (`the_last_item_of_a_list_keeps_what_follows_its_own_colon`).

**Tests.** `the_words_that_close_a_list_of_decimal_items_are_not_deleted_with_its_last`, `user_last_item_takes_closing_words.py`.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.
