# operate-1: one start of an earlier release erased saved work

**Showed.** ab9a881 started on an upgraded folder, took the new formats for damage, and wrote over edits and the roster.

**Cause.** The version in each file's header had stayed at 1, and it is the only one that a release checks before it writes.

**Fix.** Files are written at version 2, and both are read. `Log::resume` rewrites the header of the newest segment, in the fsync
that it makes anyway, before anything else is stored. Both earlier releases read every segment's header first, so they refuse the folder
untouched, in `restore` too. The header lies within one sector. A separate marker file was ruled out: they ignore unknown names.

**Tests.** `a_folder_of_the_first_version_opens_and_is_then_closed_to_its_release`, and `operate_rollback_erases_saved_edits.py` with
either release as `RETRACT_OLD`. The test of a later version now uses 3 in place of 2.

**Costs.** The way back is a backup that the old release made, restored into an empty folder.

**Second try.** The script passed three times, and the folders and backups of both releases open as recorded.
