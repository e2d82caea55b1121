# An agent took out a person's words by undoing a restore

- **Found by** the checker of the promises.
- **Showed:** a reviewing agent reverted Lee's run, and restored the version with it. An agent without `--reviewer` undid that restore, and Lee's words went. Undoing a take-back of the revert did the same.
- **Cause:** the check of rights went by the kind of step. It asked whose runs would go only for the undo of an undo.
- **Fix:** it asks the engine which runs the undo would take back, by any route (`Document::taken_by_undo`).
- **Test:** `an_agent_takes_out_nobodys_words_by_undoing_what_brought_them_back`.
- **Cost:** such an agent's undo works out its levels twice.
