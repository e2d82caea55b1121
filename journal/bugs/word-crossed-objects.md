# Crossed objects

**Found** by a seeded test of rejected moves, in 12 of 300 seeds. A footnote was lost, or a clause before a table changed its level.

**Cause.** The comparison of words takes any object for any other, and any line end.

**Fix.** Such a pair is parted, and each then finds its own twin.

**Test.** `tests/bugs/word_some_redline_settles_wrongly.py`
