# known-17: a long backlog takes over 5 s

Open.

A peer that has missed a million changes needed 7.2 s on a quiet machine. `known_long_backlog.py` shows it, and depends on the machine's speed.
Nearly all of it is processor time, on one core. Taking snapshots unchecked and merging on all cores have not been tried.

A document of over half the memory budget is now caught up by changes, which keeps its peer alive and is slower: 24 s for 60,000 edits on each
side in `scale_heal_kills_peer.py`, on a busy machine.
