# The simulator expected an acceptance to outlast its author's Ctrl-Z

**Found by** seed 5065: "is open, although it was accepted".

**How it showed.** At 2,067 ms a reviewer accepted the drafter's `Z0003Z`. At 2,071 ms the drafter's Ctrl-Z withdrew it. At 3,000 ms a reviewer reverted that Ctrl-Z. The passage was back, and open.

**Cause.** The judge. docs/reviewing.md has always said that a passage is open again once its author withdraws a part of it. The judge knew that only for a passage that stayed away.

**Fix.** It excuses a passage that holds the very word for which the drafter sent a Ctrl-Z, unless the reviewer's version already had that Ctrl-Z. Neighbours, and all other passages, must still be accepted.

**Test.** That seed, at ac11c936 with this change alone.
