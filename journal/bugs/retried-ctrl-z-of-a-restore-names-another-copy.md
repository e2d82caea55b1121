# A retried Ctrl-Z of a restore named another copy than History

- **Found by** a simulator story, once a new rules number had changed all names.
- **Showed:** the Ctrl-Z was tried on both sides of a cut. A later retry's receipt named one copy, and History the other.
- **Cause.** The retry was answered before the call knew that it was about a restore, with the copy of the least name. That had happened to be the leading one.
- **Fix.** It names the leading copy, as every other step's retry does.
- **Test.** `tries_across_a_cut_are_listed_once_and_so_are_their_undos`.
- **Cost.** One look-up for each retried Ctrl-Z.
