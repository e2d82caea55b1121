# `retract places` showed a space that `remove` deletes

- **Found by** the editor of the manual, by typing the commands of the first page.
- **How it showed.** `remove` was shown as `Pay within  days.`, with two spaces, though it leaves one.
- **Cause.** The command ignored an outcome's `spaces_before` and `spaces_after`.
- **Fix.** It takes them off the words around the outcome.
- **Test.** `a_kept_place_is_listed_until_it_is_settled`.
