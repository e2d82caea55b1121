# replica-11: a founder on a disk from before the others joined

**How it showed.** Until they dialled it, it gave old text as in touch, and a short list as whole.

**Cause.** Only a peer without documents waited to be dialled.

**Fix.** Every peer that knows no other machine waits a second after its start before it opens a stored document or ends a list.

**Test.** `claims::a_founder_on_a_disk_from_before_the_others_joined_waits_to_be_dialled`, and
`replica_old_founder_answers_alone.py`.

**Cost.** That second, on a cluster of one machine. If such a founder is cut off as well, it cannot know.
