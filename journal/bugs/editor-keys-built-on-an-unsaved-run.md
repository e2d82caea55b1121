# First keys waited for a server that had none of their text

Found by running the browser tests with every peer paused at random. It showed once in four such runs, in "is left by a tab that begins to type".

**How it showed.** A tab's server was cut off, and its user began to type. The tab moved to a good server, and there said that her edits built on changes that only an unreachable machine had.

**Cause.** The first key opens a run, and the screen went on to the version with that opening before it was saved. The next peer waited 5 s for it and refused. The editor then sends the keys afresh,
but not if it moved once more in those seconds, since the peer that it left may have taken them.

**Fix.** Keys keep their base while their run is unsaved. That also saves the 5 s. **Test:** the last of `web/src/sync/session.test.ts`.
