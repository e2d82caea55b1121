# Two tries of a keyed copy were listed as two documents

- **Found by** the tester who checked a record of clients' requests.
- **How it showed.** One request went to both sides of a partition, and the original was edited on one of them. After the heal there were two copies.
- **Cause.** A keyed document's ID covers its text, and each side had another.
- **What cannot be done.** A cut-off peer that answers must copy what it has. The other side must not leave out a saved edit, and cannot know of the first try. So there are two texts, or one side refuses.
- **Fix, in part.** The first bytes of a copy's ID stand for its request, so its homes know such twins. Lists and searches leave out one that nobody has edited, if the other has the same title and readers and is edited or later. Both IDs work, as those of a revert's copies do. Nothing is written, so no clock and no race can cost anyone's work.
- **Not chosen.** Agreeing on a version ends it, but a cut-off office could then copy nothing. Moving the spare to the trash breaks the receipt of a caller who kept that one.
- **Still open.** There are two documents underneath, and `status` counts both. Both show once both are edited. A comment alone does not make the spare show.
- **Tests.** `across_retried_copy_makes_two_documents.py`, and two stories in `retract-sim/src/stories/copies.rs`, of which `tries_of_a_copy_on_two_sides_of_a_cut_have_one_id` is expected to fail.
- **Cost.** A list looks for twins of each document that has never been edited.
