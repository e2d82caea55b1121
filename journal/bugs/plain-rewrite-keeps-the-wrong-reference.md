# A rewrite from the plain text kept the wrong cross-reference

- **Found by** a tester of the clients.
- **How it showed.** Two sentences in a row differed only in the clause that they cited. A rewrite from the plain text dropped one, and the other's reference could stay.
- **Cause.** Both read the same there, so the request does not say which goes.
- **Fix.** No comparison can tell. If a deletion could as well lie a little earlier or later, and take an object that shows other words, the edit is refused and told to use the `numbered` view.
- **Test.** `a_plain_text_that_could_drop_either_reference_is_refused`. It costs a pass over the text, for edits that have U+FFFC.
