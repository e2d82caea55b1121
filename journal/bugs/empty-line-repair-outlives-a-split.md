# The repair of an empty line outlived the split that made it

**How it showed.** In generated stories an agent added a sentence and a lawyer split the paragraph there. After both were reverted the text read right, but undoing another revert put its sentence on a line of its own.

**Cause.** The first revert hid the paragraph's own line ends as an empty line. That lasted when the split went too, and a second repair showed the split's ends in their place.

**Fix.** The repair also needs the edit that wrote the line end above.

**Test.** Seed 174 of `a_story_reads_the_same_after_drafts`.

**Cost.** None.
