# A rewrite brought back a sentence that a colleague had deleted

- **Found by** a tester of Word files.
- **How it showed.** An agent's whole text, from an earlier base, gave a sentence a paragraph of its own. A colleague had deleted that sentence meanwhile, and it was back.
- **Cause.** A comparison moved only lines that were unchanged, and sentences that had a staying neighbour at both ends of their way. Anything else was deleted and typed anew,
  and so lost its formats and others' edits: a sentence that became a paragraph, a paragraph that joined another, and a moved clause with one changed word.
- **Fix.** A rewrite now moves reworded lines of several sentences too. And `compare/retyped.rs` looks at the finished steps: each sentence that they would delete in one place and write in another is moved instead.
  It runs last, and leaves every line end as the steps had it. Earlier in the comparison it would have hidden new lines from the rules that keep a Word paragraph's format and cell.
- **Tests.** `no_sentence_is_typed_anew_however_the_lines_are_cut`, `word_moved_line_brings_back_a_deleted_sentence.py`.
- **Cost.** An edit of two or more splices pairs its changed lines' sentences once more. It is a part of edit rules 7.
- **Tried in vain.** Moving every reworded line made a revert by clause take a neighbour's deletion along unasked, in the generated stories of `clause_passages/tests.rs`.
  So a line of one sentence that is moved and reworded is still typed anew, as are a piece of a sentence and one of which a third is reworded.
  With two sentences on each line of those stories, one of 4,149 reverts did the same, until no reworded line landed beside a deleted one.
