# A folder of 826179d lost its roster and its revocations

Found by a tester of operations, within an hour of the change that caused it. No release had it.

**Cause.** The fix for newcomers added a field to each entry and left the format's number. A roster that could not be decoded counted as none, and was overwritten.

**Fix.** Format 5, with a reader for 4. A roster that has a sound checksum and cannot be decoded stops a start and a backup.

**Tests.** `so_does_one_in_the_fourth`, on bytes that 826179d wrote, and `a_roster_that_cannot_be_read_stops_the_start_and_is_kept`.

**Cost.** 826179d cannot read the new roster, and would overwrite it, so do not go back to it.
