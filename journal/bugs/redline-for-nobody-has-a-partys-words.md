# A redline without `to` had words that another party had crossed out

- **Found by** a review of the promises.
- **How it showed.** One author of Acme's inserted words, and another deleted them. A redline without `to` had them, also against a version that the bank had been sent.
- **Cause.** No party was taken to mean every party.
- **Fix.** Such words go only to their own party. Without `to`, that is the party which alone has had the redline's base, if there is one.
- **Test.** `a_redline_for_nobody_has_crossed_out_words_only_of_the_party_whose_version_it_is_against`. It costs a look at each party's versions.
