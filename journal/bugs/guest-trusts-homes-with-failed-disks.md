# A guest claimed to be in touch while every home's disk had failed

Fixed. Found by the fixer of the alarms, through simulator seed 576 at a619d386.

**How it showed.** On a ring that counts as large, a guest said that it was in touch with every replica, and lacked a revert that had been saved 4 s earlier.

**Cause.** The revert was on two homes. One came back with an old disk. The other had stopped being a home when a drain moved the ring's points, and was not among the guest's likely holders.
Such a server offers its copy to the homes, where the guest finds it. But all three homes' disks had failed, so they took nothing, and truthfully answered that they had no more.

**Fix.** On a large ring, a copy that is no home may overlook a holder while all the homes say that their disks have failed.

**Tests.** `a_guest_on_a_large_ring_is_in_touch_only_while_some_home_can_take_a_copy`, seen to fail first. It shows the claim and not the missing change. Seed 576 passes at a619d386 with this fix alone.

**Cost.** Above 64 servers, such a guest is in doubt. Nothing can be saved then anyway.
