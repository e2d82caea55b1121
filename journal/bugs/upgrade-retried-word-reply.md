# A keyed Word reply was applied twice across a cut during an upgrade

- **Found by** the tester of the operator's tools.
- **Cause.** The fix of service-4 had the holders agree on a key of the file's words, while e710879b agrees on the caller's. Both plans won.
- **Fix.** The key of the words now only elects a caller's key, and every plan for the file competes under that one.
- **Cost.** A second round of agreement. An import that is cut off in the first is not `pending`, since nothing of it lands at the heal.
- **Test.** `upgrade_retried_word_reply_is_applied_twice.py`, with `service_one_return_imported_twice.py`.
