# A first server that was killed in its first start stayed `cut_off`

Found by a tester, as a lead.

**How it showed.** A lone server said `cut_off` at every later start, and its cluster was never Safe, until `retract found`.

**Cause.** The file that founds a cluster was removed before the start. The founding is stored only with the first roster.

**Fix.** The start moves the file into its folder, and the peer removes it once it has stored a roster. It goes with that disk, so a new disk still founds nothing.

**Test.** `operate_killed_first_start_founds_nothing.py`.

**Cost.** None. Where the key is on another file system than the folder, a kill between two system calls can still lose the file.
