# One long history ends a peer (limits-12)

- **Found by** a tester of the limits.
- **Showed:** a peer with 2 GiB ended at 152 million characters of Chinese, of the stated 268.
- **Cause:** a snapshot gathered all text ever written in one growing buffer, and reserved as much again to compress it. A load did likewise.
- **Fix:** the text is compressed in frames of 16 MiB, and read back a chain at a time. zstd reads frames in a row as one, so earlier releases read it too.
- **Test:** `a_long_text_is_saved_and_loaded_in_pieces_that_earlier_releases_read_as_one` in `retract-text`.
- **Cost:** none below 16 MiB of text, where the bytes are as before.
