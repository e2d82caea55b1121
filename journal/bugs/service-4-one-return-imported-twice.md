# service-4

**Found** by the tester of the service. One file, imported on two peers at once, was applied twice.

**Cause.** The holders agreed on each caller's key.

**Fix.** They agree on a key of the file's words and its base. An e710879b peer still uses the caller's.

**Test.** `tests/bugs/service_one_return_imported_twice.py`
