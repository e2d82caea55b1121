# An agreed edit left a reverted word, and lengthened the version

- **Found by** a tester of the core.
- **Showed:** a revert left a word because someone was typing against it. Her next key should have let it go, and did not if it had a `key` and no `run`. 300 such edits with one base made a version of 6,800 characters.
- **Cause:** only `Node::write` wrote the changes that must follow an edit. Agreed plans and runs of one call have other paths.
- **Fix:** all three ask `sequel_of`.
- **Tests:** `a_keyed_edit_lets_go_of_a_reverted_word_that_it_sets_apart` and `keyed_edits_with_one_base_keep_the_version_short`.
- **Cost:** none. As with any edit, the word stays and is listed if its peer dies between the two changes.
