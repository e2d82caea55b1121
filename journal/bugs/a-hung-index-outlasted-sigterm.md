# A worker on a hung disk outlasted SIGTERM

**Found by** CI's `core_hung_disk_outlasts_sigterm.py`, once there was a search index.

**Cause.** Dropping a lane's runtime waits for its workers, and one was writing the index.

**Fix.** A stop waits two seconds for them. The index is checked at each start, and made anew if need be.
