# load-6: a restart of one home made another's old copy `in_touch`

**How it showed.** Seeds 21707, 38486 and 88008024. A home that had yet to read its disk sent a listing without the document, and
the other forgot what it lacked.

**Cause.** Any listing cancelled what its sender had announced before.

**Fix.** Only a listing that is the sender's word does.

**Test.** `claims::a_home_that_has_yet_to_read_its_disk_does_not_cancel_what_it_had_announced`. The three seeds pass at 099a588
with this change.

**Cost.** None.
