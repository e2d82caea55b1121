# record-4

**Found** by the tester who checked a record of requests against the promises. The retry of a repeated return undid later work.

**Cause.** A repeat stored no key.

**Fix.** It writes `received/same` under its key, which costs one agreed write.

**Test.** `tests/bugs/record_repeated_return_forgets_its_key.py`
