# word-12

**Found** by the tester of Word files. A reply that was saved again made `6060 days`.

**Cause.** A repeat was known only by its bytes.

**Fix.** A file is also compared with up to eight earlier returns on its base. It is a repeat if it adds nothing to one, and builds on one whose places it changes. Each costs a comparison.

**Test.** `tests/bugs/word_reply_saved_again_is_applied_twice.py`
