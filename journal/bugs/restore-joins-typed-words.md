# A restore joined a typist's next word to what it brought back

- **Found by** a tester of the editor.
- **How it showed.** Bob had typed `for each contract ` when a restore brought back ` in total` behind it. His next word gave `yearin total`.
- **Cause.** His keys since the restore's base count as racing it. A server found two spaces side by side there, and hid the second.
  An edit always shows as it was typed, so his next key kept that hidden.
- **Fix.** After a restore, no space is hidden behind the last thing that an open run has written.
- **Failed.** A first fix looked for the hiding among the typist's own operations, and changed nothing on a real peer.
- **Not tried.** Letting the next key bring the space back would make an edit show otherwise than typed, which clients' offsets rely on.
- **Test.** `words_that_a_restore_brings_back_do_not_join_those_that_are_being_typed_before_them`.
- **Cost.** If he types no more, two spaces stay. A revert still takes the second space, since most rows of keys end with one:
  `revert_joins_the_next_word_of_a_typist.py` is open.
