# A sweep over long documents ends peers for lack of memory (limits-2, limits-7)

- **Found by** a tester of the limits.
- **Showed:** with `memory-mib` at 512 and 2 GiB allowed, a sweep over 320 texts of 8 million characters ended two of three peers. And a person's
  revert waited for all the loads that an agent had asked for.
- **Cause:** a load for a request or a push began at once, in the order of asking, and nothing leaves memory within 2 s of its use.
- **Fix:** such loads wait for room, their owners take turns, short documents wait apart from long ones, and a load whose callers have gone is
  called off. A first version went only by the memory in use. Imports then kept that full, and an edit waited 30 s in vain. So each class of load
  has a little room of its own.
- **Test:** the last stories of `memory.rs` in `retract-sync`. One is expected to fail: a burst of pushes from a server that has just started
  still takes 32 MiB where its room is under 20.
- **Cost:** a sweep over more than the memory holds goes at about `memory-mib` in 2.5 s. Documents in constant use can no longer take much over
  twice `memory-mib`, or 512 MiB beyond a small one. Past that, opening another gets 503.
