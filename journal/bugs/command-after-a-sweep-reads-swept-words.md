# A command after a sweep printed the swept words

- **Found by** the checker of the promises.
- **Showed:** `retract sweep start` said "taken back", and `retract print` gave the old text from a cut-off server.
- **Cause:** commands remember the `Retract-After` of each write. A sweep's reply is about many documents, and had none.
- **Fix:** each of its documents has an `after`, which the commands remember for a start, a resume and an undo.
- **Test:** `record_command_after_a_sweep_reads_the_swept_words.py`.
- **Cost:** one small file in the user's cache for each swept document. A peer of an earlier release gives no `after`.
