# A request's second edit landed in the next item

Found by a tester of reports. Fixed.

**How it showed.** In a list with `1.` on every item, one request deleted clause 1 and changed clause 2. The change was made in what had been clause 3.

**Cause.** Each edit read the outline anew, and such a name is only a position. So is `1.1 #2`.

**Fix.** `Page::keep_names` ties those names to the first character of each clause's words, or failing that of its number. The number alone would not do: an edit often leaves `1.` standing before another item's words.
They are read anew after a new clause, as typed numbers are. Rewriting the edit's name was rejected, since the check for stale requests looks that name up at the base.

**Test.** `an_item_of_a_list_of_ones_keeps_its_name_throughout_a_request`. **Cost.** One more outline for a request of several edits that names a clause.
