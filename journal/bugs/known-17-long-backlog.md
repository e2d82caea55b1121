# known-17: a long backlog takes over 5 s

Open.

A peer that has missed a million changes needed 7.2 s on a quiet machine. `known_long_backlog.py` shows it, and depends on the machine's speed.
Nearly all of it is processor time, on one core. Taking snapshots unchecked and merging on all cores have not been tried.

A document of over half the memory budget is now caught up by changes, which keeps its peer alive and is slower: 24 s for 60,000 edits on each
side in `scale_heal_kills_peer.py`, on a busy machine.

**Third try.** At d05207f, on a machine at a load of 80, a million changes took 6.1 s with 5.8 s of processor time. A profile of a second run is flat: 60% is merging snapshots,
31% the event loop, and no function has over 8%. The only large saving in sight is to take a snapshot without replaying it, which would give up the check of what a peer receives. That was not done.

**Measured again** at 589c5b8f, at a load of about 100: 9.6 s, with 8.8 s of processor time. The load moves that figure by more than any small saving would, so none could be judged, and none was tried.
