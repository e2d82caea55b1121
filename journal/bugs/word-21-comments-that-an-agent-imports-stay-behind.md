# word-21

**Found** by the tester of Word files. A lawyer's shared answer stayed behind unsaid, if an agent had imported the file. wordui-9 is alike.

**Cause.** An agent cannot share, and internal threads were skipped without a warning.

**Fix.** A party's thread goes out once a person has given it a shared answer, and any that stays behind is warned of. Sharing at the import was tried and undone, since an agent could then send any comment.

**Test.** `tests/bugs/word_comments_that_an_agent_imports_stay_behind.py`
