# `*Note*1` and `[terms](docs/terms)` showed and went out with their signs (word3-5)

- **Found by** the tester of Word files, as a regression of the fix for sums and brackets.
- **Tried and undone,** in the editor and the export alike. A star after a letter is no product if it alone can end the italics that are open. An address may be a path that begins with a usual folder, ends with a slash, or ends in the link's own words.
  The tester of the fixes showed that `*Late fee is rate*12` then went out as `rate12`, and `[Seller](Buyer/Seller)` as `Seller`. That is worse, so the bug is open.
- **Not chosen.** Any word with a slash: `[date](dd/mm/yyyy)` and `[Buyer](and/or)` would lose words, which is worse than showing signs.
- **Tests.** `word_export_drops_stars_and_choices.py`. Open: `word_export_prints_markdown_marks.py`, `web/tests/keys.test.ts`.
- **Why no rule can do it.** Each line has a twin of the same shape whose signs are text: `[terms](docs/terms)` has `[shares](assets/shares)`, `[License](LICENSE)` has `[amount](USD)`,
  and `(*see note*2)` has a note's sign before a product, `(*at rate*2)`. Only the words' meaning parts them. So such a line shows and goes out with all its signs, which loses none. `./docs/terms` is a link.
