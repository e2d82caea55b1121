# A server that was cut off soon after its start kept its readers

Found by `a_session_that_only_follows_leaves_a_peer_that_is_cut_off`, in one of 24 runs side by side.

**Cause.** A server judged its own sickness only once it had caught up since its start. One that is cut off before that never gets there, although it serves the documents that were ready. Its readers saw nothing new until the heal.

**Fix.** It also judges while it catches up, if it has clients and is cut off. **Test:** that one, which meets the case only by chance.
