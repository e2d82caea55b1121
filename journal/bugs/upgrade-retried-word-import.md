# A retried Word import doubled its tracked changes during an upgrade

- **Found by** the tester of the operator's tools: `The Seller is not not liable.`
- **Cause.** A keyed create counts once because every peer makes the same bytes. The runs and comments of a file bear the number of the edit rules, which had risen, and their edits had gained claims.
- **Fix.** What comes in with a file keeps the old number. Where an edit needs a claim, as when one author retypes a part of another's word, the import itself differs from the old release's, so a retry there adds nothing to it.
- **Not chosen.** A new format level: no old peer could join or return after it. Leaving the claims out: a revert could then leave a number that nobody wrote.
- **Test.** `upgrade_retried_word_import_doubles_tracked_words.py`.

## The same across a cut

- **It showed** as the whole text twice, for 3 of 16 real files. The fix above made the two imports differ on purpose, and every better reading of a file had done so unawares.
- **Fix.** All that both releases write is frozen. The stored map and comments are read as e710879b read them (`Edition::Stored`), and edits are bare.
  What this release adds follows in changes of its own: the claims, each resting on its edit, and the symbols of comments. Views read the file itself, once for each time a document is loaded, which also mends documents that were imported earlier.
- **First try.** Late claims gave the same texts and kept words, but 283 of 2,222 reverts had a needless mark, since the review took a claim for its run's last edit. It now goes by the claim's edit. Twelve still have one more mark, `merged`.
- **Cost.** A create opens its file twice, and drafts tracked changes twice. The first view, outline or quote after a load opens it again, off the event loop.
- **Left.** A style's name or a number of over 255 bytes still gives two imports, since the uncut one ends peers of e710879b. They are marked `repeated`.
- **Tests.** `upgrade_word_import_across_a_cut_is_doubled.py`, `claims_that_follow_their_edits_hold_what_those_within_them_do`.
