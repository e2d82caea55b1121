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

**Cost.** A new title together with a new body needs the clause's number. A short sentence without an auxiliary, among titled clauses, still passes for a title.
