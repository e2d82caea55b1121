# A sweep was `complete` while saved work stood

- **Found by** the tester of the operator's tools, in two forms. Reading the cause gave the third.
- **Showed:** a resume with `unsure: "take"` left an agent's earlier edit, if that (1) followed an acceptance and was made across a cut, (2) was only on an awaited laptop, or (3) was only on a silent server, because its origin's disk had been put back.
- **Cause:** work that a sighting lacked counted as later if the peer that opened its run had answered. But a run can go on elsewhere, and that peer can have forgotten it.
- **Fix:** that answer vouches only for a run's opening, and only if no laptop is awaited and the peer has met the silent ones since its start.
- **Tests:** `sweep_that_spares_misses_saved_edits.py`, `sweep_misses_a_run_that_went_on_at_a_laptop.py`, `a_sweep_asks_about_a_run_that_its_origin_has_forgotten_and_a_silent_server_has`
- **Cost:** in those three cases a sweep also asks about later work, until every peer is back.
