# The views showed struck words and deleted notes as text

- **Found by** the tester of the clients, as leads. A struck-through `30` before `60` read `3060`, and a note was printed after its reference had gone.
- **Fix.** The `markdown` view writes `~~30~~` and leaves such a note out. A rewrite of that view changes neither.
- **Test.** `word_markdown_view_shows_struck_words.py`.

## The `numbered` view, and 10⁶

- **Fix.** Both views have `~~`, `<sup>` and `<sub>`, and the `numbered` one has an empty line for a deleted note. The editor raises and lowers too.
  Words that repeat a sign are placed on a twin of the page with an object for each, so `10<sup>7</sup>` changes just the raised digit.
- **Not chosen.** Stripping the signs from a quote: `~~30~~` would match another 30, and `107` would replace `106` in one format. Unicode's raised letters: some are missing.
- **Cost.** A program that reads these views meets the signs. `1st` has none.
- **Test.** `word_numbered_view_shows_struck_words.py`.
