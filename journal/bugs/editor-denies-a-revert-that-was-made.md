# The editor said "Nothing was changed" of a revert that was made

**Found by** a tester of the clients.

**How it showed.** A cut-off peer made the revert and died before it answered. The next peer refused it with `missing_changes`, and the editor said that
nothing was changed. When the first peer came back, the run was taken back everywhere.

**Cause.** The editor read the transport's `uncertain` only when no peer could be reached, and not when a later attempt was refused.

**Fix.** Any failure of a write after a lost attempt is an `InDoubt`, also when the user asks again. The review and the Share dialog no longer deny it.

**Test.** "a revert whose reply was lost" in `doubt.test.ts`.
