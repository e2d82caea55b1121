# The views showed struck words and deleted notes as text

- **Found by** the tester of the clients, as leads. A struck-through `30` before `60` read `3060`, and a note was printed after its reference had gone.
- **Fix.** The `markdown` view writes `~~30~~` and leaves such a note out. A rewrite of that view changes neither.
- **Test.** `word_markdown_view_shows_struck_words.py`.
- **Still open.** The `numbered` view, which is the text line for line and is quoted from, does both. Neither view marks raised digits.
