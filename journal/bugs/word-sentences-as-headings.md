# The outline listed whole paragraphs as headings (K47)

- **Found by** the known issues. Three of 16 real files indent or number sentences by a heading's style.
- **Fix.** Such a paragraph is no heading if it is a sentence of over six words, or has over thirty. With a typed number it is still a clause.
- **Cost.** Those paragraphs can no longer be named as clauses by their whole text.
- **Test.** `word_outline_lists_sentences_as_headings.py`.
