# clients-25

**Found** by the tester of the clients. The fraction 1/12 read `112`.

**Cause.** An equation's pieces were joined.

**Fix.** Fractions, powers, indices, roots and brackets are read with their signs.

**Test.** `tests/bugs/word_fraction_reads_as_another_number.py`
