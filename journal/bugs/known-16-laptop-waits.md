# known-16: a laptop beside its office's server saves nothing

Since [fixed](../sealed-saves.md), by reversing the ruling below.

While that server is cut off from the other two homes, it takes nothing from the laptop. `known_laptop_waits.py` shows it.

The server cannot tell two histories apart: one in which the other two homes have saved the removal of the laptop's owner, and one in which
they have not. Taking the edit breaks the promise about removed users in the first, and waiting delays a save in the second. The first
promise was ruled to win, so the wait stays. The edit is durable on the laptop, and is shown as not saved.

**The proof.** Let S be that server, and A and B the other homes. From the start of the cut, take two histories. In H1 nothing happens on the far side. In H2 an admin removes
the owner on A, B confirms it, and the admin is told that it is saved. Then, in both, the laptop offers S the same edit. No message from A or B reaches S or the laptop, so both
have the same inputs in H1 and H2, and do the same. If S confirms the edit in H1, it does in H2. The edit is then saved, so it may never be dropped, and servers have taken it from a laptop
whose owner's removal was saved before it was written. If S does not confirm it in H2, it does not in H1, however long the cut lasts.

A lease would tell the two apart only if a removal could not be saved until S had heard of it or the lease had run out. Removals would then wait whenever one home is down, and S
would still have to stop when its lease ended. Marking the edit afterwards, as for known-10, keeps the text and so gives up the same promise.
