# A rebuilt cluster stays not Safe until a server is restarted (core-10)

- **Found by** the tester of the core.
- **Showed:** five servers, 600 restored documents, starts a few seconds apart. One server stayed `behind` on about a hundred.
- **Cause:** partial copies are completed sixteen at a turn, and one takes three turns: to load, to ask, and to hear. With over about 64, each left memory
  between its turns, and forgot the answers. Restored copies stay partial while the founder gathers, so there were that many. Read from the code; the fix ends the fault.
- **Fix:** a partial copy that has been loaded or answered gets a turn at once, before memory is reviewed.
- **Test:** `core_rebuild_never_gets_safe.py`
