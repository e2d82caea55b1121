# A rewrite of a Word document's view wrote its marks, and deleted what it hid (clients-28)

- **Found by** the tester of the clients: `Pay **500**` in the contract, and a page break gone.
- **Cause.** A request does not say which view it was made from, and only automatic numbers were recognised.
- **Fix.** The text is taken to come from the view with which it shares more words, marks and blank lines. `layout/unviewing.rs` pairs the paragraphs and cells of a Markdown view with the document's, and gives back their own characters and the empty paragraphs between. A whole text without U+FFFC keeps the objects that show nothing.
- **Not chosen.** A `view` field: programs that follow the released manual would stay wrong, and peers of e710879b would refuse it.
- **Tried in vain.** Choosing the view by the size of a diff: a deleted or moved clause tipped it, and blank lines became clauses.
- **Cost.** Both views are worked out for each rewrite of a Word document. A whole text cannot delete a page break that is the document's only object; a splice or a quote can.
- **Test.** `word_rewrite_of_a_view_changes_other_things.py`.
