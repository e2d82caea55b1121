# `original` pinned another run's words

**How it showed.** The checker of the promises found it with `SEED=7 FAULTS=14 LONG=1` of `random_faults`. Two runs edited a sentence, and a lawyer deleted it. `original` for one run
brought it back. A revert of the other run then changed nothing, and reported `not_removed` by the reviewer.

**Cause.** The choice wrote one keep over all that it brought back. A keep shows a slot whatever becomes of its writer.

**Fix.** `review/returning.rs` puts the keeps of each other run's edit in an operation that needs that edit. It also keeps what those runs had deleted there, and excuses only the newer covers.
Without that, reverting a replacement would leave a hole. No replicated rule changed. Choices that are stored already read as they did.

**Test.** `another_run_in_a_sentence_that_original_brought_back_can_still_be_reverted`. Old and new were also compared on generated stories from seed 77,000,000, with a revert of each run
after each choice and settlement. The 2,181 choices and settlements gave the same text. Of 12,508 reverts after them, 194 changed, and none formed a word. About 45 of those changes were read.

**A failed try.** With a limit for each passage only, two racing reverts of 50 sentences that were typed key by key took 2.4 s to merge, and 7 ms before. Racing choices are compared in pairs.

**Another.** Where the edit was a copy that merging then withdrew, its words were lost: `what_the_choice_original_restored_on_one_copy_shows_once` caught that.
The merge now carries such keeps over for as long as the passage's choice stands, so those words come back for good.

**Cost, and what is left.** A choice is larger by an operation for each edit that it brings back. Past 512 operations for one run, a passage comes back for good, as before.
A run that only deleted words in the sentence does not get them back by its revert.
Both are open, and the report says `not_removed` or `not_restored`. Their marked tests are `review_original_pins_a_long_typed_run.py`, where 540 keys stay and 12 go, and `review_original_pins_a_deletion.py`.
