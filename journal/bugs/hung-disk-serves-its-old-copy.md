# After a hung disk, a server answered from its old copies and let a removed person in

- **Found by** the tester who checked a record of clients' requests against the promises.
- **How it showed.** While its disk hung, a server passed requests on. Meanwhile Eve was removed and the text edited, both saved. When the disk answered again, that server gave the old text, let Eve read, and saved her edit.
- **Cause.** A pause and a relinking each note a *return*, after which a copy asks its holders before its first caller. The end of a disk's failure only doubted the links.
- **Fix.** It is a return like a pause. A full or unwritable disk needs a restart, which has its own catching up. Reading the gate showed two more holes, which no script had met:
  - A holder's word from up to 2 s before the return counted. A server that passed requests on has shown newer text than that, so after a standstill only word from after the return counts.
  - The gate lapsed 30 s after the return. A copy that a long backlog had not reached by then was served unchecked. It now holds for each copy until that has been checked.
- **Tests.** `however_a_server_comes_back_it_opens_nothing_without_the_removal_and_the_edit_that_it_missed` plays a stop, a pause, a cut, and a hung, a full and an unwritable disk. It failed for the hung disk. `operate_server_short_of_descriptors_lets_a_removed_user_in.py` has the same fault with a commoner trigger. The lapse after 30 s has no test of its own.
- **Cost.** The first request for a document after such a return can wait one round trip, and 1.5 s more at most if the holders are silent.
