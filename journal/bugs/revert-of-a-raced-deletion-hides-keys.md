# A revert's repair overruled edits that had raced (fixes2-10, late2-2)

- **Found by** the second tester of the fixes, and the tester of the engine's fixes. e710879b has both.
- **Showed:** two type at the ends of a paragraph that a third deletes, so their keys touch. One types on. After the deletion's revert, her `150` read `1`.
  One lawyer made `10000` into `10500` while another spaced it, and the revert of a word beside it gave `10 000`. The tester's fuzzer showed
  the same at an undo, in 4 of 800 documents. No report listed any of it.
- **Cause:** a repair gives each letter to the latest word that it was part of. A race had parted that word, so an older spelling won, and the newer letters were left over.
  The check for races looked only at the word's own letters.
- **Fix:** `Repairer::overrules`. A repair hides no standing letter whose word is all there. Where standing edits have raced near it, it hides no standing
  letter and undoes no standing deletion. The word stays, and is marked `merged` if nobody wrote it.
- **Test:** `revert_of_a_raced_deletion_hides_a_typists_keys.py`, `engine_revert_beside_raced_edits_restores_an_old_amount.py`, `a_revert_beside_edits_that_raced_overrules_neither`. The fuzzer then finds nothing.
- **Cost:** a few more words stay marked after a race.
- **Tried in vain:** the same rule without a race. It left scraps of deleted words, such as the `e` of `Terms`, in 3 more of 2,000 stories.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `engine_revert_beside_raced_edits_restores_an_old_amount.py`.
