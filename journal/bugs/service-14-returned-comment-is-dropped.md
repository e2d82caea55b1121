# service-14

**Found** by the tester of the service. Their comment was dropped, since an internal one had its words.

**Cause.** Comments were matched by words and time alone.

**Fix.** Only one that was shared or came in a file can match, and the name must fit.

**Test.** `tests/bugs/service_returned_comment_is_dropped.py`
