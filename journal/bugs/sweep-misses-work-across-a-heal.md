# A sweep found nothing if its caller's share and the author's work were saved on different sides of a cut

Found by a tester of the core, while retrying [a related fix](sweep-drops-a-newly-shared-document.md).

**How it showed.** 60 documents with five replicas, cut two from three. During the heal, the sweep was `complete` with no document.

**Cause.** Each copy was judged alone, and had to let the caller in and hold the author's work. None had both yet.

**Fix.** A search by author also lists a copy that lets the caller in and is known to lag. The step catches up, and leaves out a document in which the author has nothing.

**Test.** `sweep_misses_work_across_a_heal.py`.

**Cost.** A sweep visits every lagging document that its caller may read.

**Left.** By reading, a list by title has the same gap during a heal, if a document with four or more replicas was renamed on one side and shared on the other. That was not reproduced, and no fix was tried.
