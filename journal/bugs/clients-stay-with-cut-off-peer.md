# Commands, MCP and clients stayed with a cut-off peer

Found by a tester of the clients, at 223dd08.

**How it showed.** With the first of three URLs cut off, `retract undo` said "there is no revert" of one that had just been saved, calls got `missing_changes`, and `settle` stayed unsaved.

**Cause.** `missing_changes` counted as final, although it speaks of one peer. Prefixes were looked up on the cut-off peer. Rust's `settle` still kept to one peer, from before keyed settlements merged.

**Fix.** All three clients ask one more peer. The commands and MCP move on when the document's peer is out of touch and says that it cannot save. `settle` goes anywhere.

**Tests.** Three rows of `clients/retries.json`, and `client_stays_with_cut_off_peer.py`.

**Cost.** Where no peer has the changes, as after a restore, the refusal takes two waits, 10 s.

**The first fix caused a bug,** which its tester found. Commands left a cut-off peer at once, also the one that alone held the user's unsaved work, and also with `--stale`. They now move only when that peer knows no
such run or revert. `client_leaves_peer_with_unsaved_work.py`.
