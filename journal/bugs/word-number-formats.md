# Most number formats came out decimal

- **Found by** a reader of ISO 29500. `(甲)`, `א`, `⑴` and `001` all read as 1, 2, 3, and a German list read `First`.
- **Cause.** About 20 of the 63 formats were spelt, some only up to 99. `custom` took its fallback, and no language was read.
- **Fix.** `numerals/` spells all of them. A field's `\*` switch uses the same table, so `Annex B` follows a deletion too.
- **Sources.** LibreOffice 7.4 was asked for 25 counts in each format. It prints 15 of them as decimal and gives several Japanese ones in Chinese, so it decided only where the standard is silent.
  Where Microsoft's notes say that Word departs from the standard, Word won: kana start again, and `bahtText` is decimal. `dollarText` is decimal as in LibreOffice.
- **Languages.** The crate `numbertext` has the rules that LibreOffice uses. Writing even five languages here would have been longer than all the rest. English stays ours, since stored maps hold it.
- **Test.** Four in `tests/files/numbers.rs`. Their spellings are model-labelled.
- **Cost.** The rules are regular expressions, so each thread remembers 1,000 spellings.
