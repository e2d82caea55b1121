# After a restore, `status` counted each document three times

**Found by** a tester: 15,015 of 5,005 documents were short of copies. With a backup restored into each of three folders, real peers then showed 10,675.

**Cause.** Of a document's homes, the lowest with a copy counts it. A home whose receipt was late passed for one with no copy, and one that was not seated for one that lags. After a restore each saw the others so.

**Fix.** A home in reach whose receipt is late counts for itself. A higher home counts only if lag is the document's one fault. Two homes that lack each other's changes can still both count it, so the sum is
also held to the number of documents, and that to at least the fullest server's.

**Test.** `homes_that_have_each_restored_a_document_count_it_once`, which gave 120 for 40. With prompt disks and links the story showed nothing. **Cost.** None.
