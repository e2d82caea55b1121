# operate-7: Safe while a laptop's work was refused

**How it showed.** After a new key, a linked laptop kept its offline edits, and status said that none was held up.

**Cause.** A refusal was noted nowhere.

**Fix.** Each link notes the documents whose last answer was refused. Status counts them as `refused` for that laptop, says what
to do, and is not Safe.

**Test.** `laptops::status_names_a_laptop_whose_edits_are_refused_until_it_proves_their_author`, and
`operate_safe_while_laptop_is_refused.py`.

**Cost.** A linked laptop with a forged edit keeps the cluster from being Safe, until it is revoked.

**Second try.** A tester of operations found Safe again when the backup lacked the whole document. A copy without its first change counted as holding nothing, also not the run's opening that it had just taken. So the
edit after that looked like the sign of a lost slice, and nothing was refused. The first guess, that a refusal needs a copy, did not explain it, but that is closed too: it goes by the ring, and ends once the server has that version from anywhere.
Tests: `laptops::also_if_that_is_the_whole_document`, `operate_safe_while_whole_document_is_refused.py`.
