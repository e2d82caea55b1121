# service-7

**Found** by the tester of the service. An export that got 413 counted as sent.

**Cause.** The file was tried first only if the present text was long.

**Fix.** It always is, so sending builds it twice.

**Test.** `tests/bugs/service_refused_export_counts_as_sent.py`
