# A twin hides a removal from a returning server

Since [fixed](../witnesses-of-a-removal.md).

**Found by** simulator seed 2716418387 at `a619d386`.

**How it showed.** A server returned with an old disk and let in a removed user, though the server that had taken the removal was in reach. The removal was not yet saved.

**Cause.** That server had a twin, copied before the removal. No third server was up, so the two had not found each other. The returning server linked to the original, and 41 ms later the twin's link took the place of that one, as the newest link under an ID does. The twin's copy lacked the removal, and its word counted as the original's.

**Not fixed.** Until the original dials again, the twin looks like that server restarted on an older disk. A peer would have to distrust each new life of a server until a dial to the earlier life's address had failed. That delays every move of a server, and changes how all links begin. It was not tried.

**Test.** `a_returning_server_hears_of_a_removal_although_a_twin_that_lacks_it_takes_the_link`, marked as expected to fail.
