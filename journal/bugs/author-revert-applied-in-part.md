# A revert of an author that lifted many reverts was applied in part

Found by a tester of the core promises. A laptop took back an agent that had made 1,500 reverts, was online for a moment, and was closed. The servers showed 192 of them lifted, and listed no revert to undo.

Cause: each lift is a change of its own, a *companion* of the request's last change, and nothing kept them together. A slice ended after 64 KiB and a push after 16 KiB. A replica also stopped
between two changes when its disk fell behind, and kept or dropped each orphan alone. The undo of such a revert and a sweep's step are written by the same function.

Fix: `Change::goes_with` tells from two neighbouring changes that they are one request's. `next_changes` never ends between them, which covers slices and a restore's appends. The origin pushes them as one row, and reconciles
only after the last. A replica vets, takes or keeps them as one, so they also lie in a row in its own history and in one log record. A partial copy's first summary used to end that record, and now waits.

Not chosen: one change for all lifts. An undo names one revert, so that needs a new format, and reverts that are already stored would stay as they are.

Tests: `stories/companions.rs` in `retract-sync`, and `replica_author_revert_arrives_in_part.py`. The story of the torn write passed before the fix too, and guards it.

Cost: no change of format. One message carries all the lifts, so a request whose lifts take over 16 MiB is refused with 413. Stored ones that are larger still travel in pieces. So may one that an
earlier release received with others' changes between its parts.

Its dry run answered 200 where the revert gave 413. A dry run with lifts now drafts them with the request's reason, which doubles its work. Test: `review_dry_run_passes_too_many_lifts.py`.
