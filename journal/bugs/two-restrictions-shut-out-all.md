# Two restrictions at once shut everyone out

Found by a tester of the core, at 223dd08.

**How it showed.** Eve and Zed each restricted an open document to Ada, Ben and themselves. After the merge nobody could open it.

**Cause.** Each shut out the other's author, so both lists counted for nothing.

**Fix.** A restriction lets nobody in who was not in. So it is voided only by a narrowing that had not seen the opening which it rests on. The lists are still intersected.

**Test.** `restrictions_that_shut_out_each_others_authors_keep_those_that_both_listed`, and `access_two_restrictions_shut_out_all.py`.

**Cost.** This is a replicated rule. A document that 099a588 had locked in this way opens to those on both lists after the upgrade.
