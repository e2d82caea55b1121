# user-7: a rewrite with only a body misjudged the heading

**Showed.** `2. Subject to Paragraph 2.` stayed as a title, a bold first word left `**`, and `Acme Inc. decides` replaced the title.

**Cause.** The heading ended at the first stop of any kind, the body began after every mark, and any short first sentence of the new text was a new title.

**Fix.** `heading.rs`. A title ends at a stop that ends a sentence, has no auxiliary verb, and may be set off by any emphasis or tag. The body's opening marks
are the body's. A new first sentence replaces the title only if the rest is unchanged. Where either side is unclear, the rewrite is refused and asks for the whole clause.

**Wrong guess.** The outline's title is no help: it is the first sentence of a clause that has none.

**Real contracts.** Each of the 1,440 innermost clauses of 22 texts (three Markdown contracts, six Word files through pandoc in two forms, and seven licences) was given a new body.
5 were refused as unclear. A model read the unusual ones among the heads that were kept and dropped. That found two more kinds: whole paragraphs in a heading style kept all their old
words, and titles inside tags were deleted.

**Tests.** `a_body_alone_replaces_all_the_old_body_and_none_of_the_title`, `user_clause_rewrite_keeps_old_words.py`.

**Cost.** A new title together with a new body needs the clause's number.

**Second try.** Contracts in German, French, Russian, Chinese, Japanese and Korean broke it. A title in lower case of over four words, one before a
colon, and one before `。` or `：` were deleted. `Der Verkäufer haftet.` and `Risk passes on delivery.` stayed as titles, and a Korean clause kept its whole old
body. `is_unclear` now refuses these, and a Korean title in brackets is read: `a_body_alone_is_refused_where_a_title_cannot_be_told_from_a_sentence`.
So a true title of three or four words in lower case is refused too, where no clause beside it has one like it.

**Third try.** A sentence of two words, or of up to four among titles in lower case, still passed for a title. Counting words cannot tell `Buyer pays.` from
`Governing law.`, and no list of verbs is complete. `may_be_sentence` asks for evidence the other way round: each word in lower case must be a joining word or a
known noun. All other such captions are refused, so `Late filing.` now needs the whole clause. Tests: new cases in the same test, and `user_short_sentence_kept_as_title.py`.

**A breaker's round.** `Supplier services the property.` and `We document compliance.` have only known nouns, and stayed as titles. A subject pronoun, or a
word in -s before an object, now makes a caption doubtful. In the Bonterms contract, `Liability Definitions.The following` lost its title, and is now refused.
`Buyer Pays.` in title case still counts as a title.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `user_clause_rewrite_keeps_old_words.py`, `user_short_sentence_kept_as_title.py`.
