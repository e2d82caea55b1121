# A cited law's number stayed our cross-reference

- **Found by** the tester of the clients (clients-r4). `Section 2 of this Agreement` was replaced by `Section 2 of ERISA`, and a new clause made that Section 3.
- **Cause.** Keeping a field had its own test for another text, which knew only `2 of the Name`.
- **Fix.** It asks renumbering's reader which text is named before and after the citation, and drops the field if that name is new.
- **Test.** `word_cited_law_becomes_a_reference.py`, with eight laws and four citations that must stay fields.
