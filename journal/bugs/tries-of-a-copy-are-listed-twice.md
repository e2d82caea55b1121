# Two tries of a keyed copy are two documents

- **Found by** the tester who checked a record of clients' requests.
- **How it showed.** One request went to both sides of a partition, and the original was edited on one of them. After the heal there were two copies.
- **Cause.** A keyed document's ID covers its text, and each side had another.
- **What cannot be done.** A cut-off peer that answers must copy what it has. The other side must not leave out a saved edit, and cannot know of the first try. So there are two texts, or one side refuses.
- **Tried, in a38e7e92.** The first bytes of a copy's ID stand for its request, so its homes know such twins. Lists and searches leave out one that nobody has edited, if the other has the same title and readers and is edited or later. Both IDs work, as those of a revert's copies do. Nothing is written.
- **Not chosen.** Agreeing on a version ends it, but a cut-off office could then copy nothing. Moving the spare to the trash breaks the receipt of a caller who kept that one.
- **Why that was undone.** The tester of the fix hid an edited copy from lists, search and the queue with a clock that was two minutes slow, since "edited" went by dates. A spare copy is the smaller harm.
- **Test.** `across_retried_copy_makes_two_documents.py`, which is expected to fail.
