# `status` said Safe while a home lacked a saved change, after frames came out of order

**Who found it.** The simulator, in seed 1060201573, while a wiped home refilled. The change was on two machines.

**Cause.** An announcement of a version that this peer holds settled all that the sender had announced, as if it were the newest. One that had been overtaken did so too, and the home then gave a receipt.
An overtaken heartbeat with a matching digest did the same. A TCP connection reorders nothing, so this is not known to happen between real peers.

**Fix.** A link notes whether its last frame was overtaken. Such an announcement counts as one of unknown order, and such a digest is not compared.

**Test.** `an_announcement_that_was_overtaken_settles_no_later_one`.

**Cost.** None where frames come in order.
