# K44

**Found** among the known issues. They altered our tracked insertion in the XML, and it returned as a tracked run in our name.

**Cause.** A tracked change that the base lacked was taken for its author's.

**Fix.** One with the name of one of our people and the time of one of our runs is untracked. If they remove the names, it is still tracked, by `Author`.

**Test.** `tests/bugs/word_their_change_of_our_insertion_bears_our_name.py`
