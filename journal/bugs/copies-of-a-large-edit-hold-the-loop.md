# Two copies of a large keyed edit held every replica's event loop

**Found by** a tester of the core, whose load met it by chance. Release 099a588 did not have it: it came with the merging of copies.

**How it showed.** A keyed request of 16,000 adjoining insertions was taken by two peers. When the copies met, each replica worked for 14 s on end, and
again for the first edit after a restart. The time grew with the square.

**Cause.** To find the counterpart of one operation, `counterpart` listed all the edits of both copies, and each insertion names the one before it.

**Fix.** Each copy's edits are listed once. Where the copies differ, the search for a like edit goes outwards from its place. With the allowed 100,000 edits,
health was answered within 0.3 s.

**Test.** `scale_copies_of_large_edit_hold_the_loop.py`.
