# Two reviewers who chose `original` at once got `SupplierSupplier`

**How it showed.** `original` writes a word again if someone's sentence stands inside it. Two concurrent choices each wrote it, and both stood. No release did this.

**Fix.** Such a word is out of effect while an older, concurrent choice that writes it at the same place is in effect. An undo of the one shows the other. A settlement `keep` releases both.
A choice that saw the first is no twin, since it deletes that word before it writes its own.

**Test.** `restoring::votes::a_word_that_two_reviewers_write_again_shows_once_and_goes_with_their_choices`. The oracle has the same rule.

**Cost.** The run's choices are read once more for each such word. Letters typed into the younger word before the older arrives are left as after any revert that they race.
