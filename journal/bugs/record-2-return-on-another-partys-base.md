# record-2

**Found** by the tester who checked a record of requests against the promises. A return on `sent` undid an edit that only another party had been sent.

**Cause.** `sent` ignored `from` and the stamp.

**Fix.** It means the stamp's version, or else that party's last.

**Test.** `tests/bugs/record_return_on_another_partys_base.py`
