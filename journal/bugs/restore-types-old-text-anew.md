# A restore wrote words that nobody chose (reviewing-1, 2, service-15, known-1, K11, record-1, clients-16, 23)

Fixed. The testers of reviewing, of the service, of the promises and of the clients each found a part.

**How it showed.** `4530 days` after a colleague's correction, doubled sentences after two restores, and `be liable` for `Customer shall not be liable`. Restored words outlasted their writer's revert,
and restored Word clauses had other numbers. A name was read in each peer's present, so one key restored two versions, and `rollback` took a cut-off peer's `sent`.

**Cause.** It was a whole text, worked out before its key was looked up.

**Fix.** It is [a revert](../restore-is-a-revert.md). It is refused if someone has typed on from words that it takes. Names are read at `base`, also for `rollback`.

**Tests.** `restores_in_random_histories_are_exact`, `a_restore_keeps_a_correction_whole_and_cuts_no_typist_short`, `service_two_restores_double_text.py`, `known_restored_version_outlasts_its_writers_revert.py`,
`record_restore_by_name_applies_twice.py`, `word_restore_gives_another_contract.py` and `client_rollback_takes_a_cut_off_peers_version.py`.

**Cost.** A restore waits a second while another's run that it takes is open. It goes alone in its request, and a plain agent cannot restore over others' work.
