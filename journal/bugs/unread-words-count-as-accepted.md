# Words that nobody had read counted as accepted (service-1, service-8, clients-5)

Fixed. The testers of the service and of the clients found them.

**How it showed.** After an acceptance, an agent's redo, Ctrl-Z or undo of its own revert brought out `unlimited`, accepted by a partner who had read `capped`. A run stayed `accepted` after deleting accepted words.
An acceptance by a revoked token counted.

**Cause.** An acceptance named edits whether or not they showed, and nothing looked at what became of them.

**Fix.** It names only edits that were in effect at `previewed`. It ends for a passage once the author switches an edit there. The first try only looked at edits that went out of effect, and the property test
then showed a redone word beside an accepted one in 20 of 500 stories. A deletion of accepted words opens the run. A lapsed acceptance is ignored.
Storing `previewed` and judging on each read was the plan, but leaving the edits out when writing needs no new attribute, and peers of e710879b read it rightly too.

**Tests.** `only_words_that_a_person_read_are_accepted_or_spared`, `service_unread_words_count_as_accepted.py`, `clients_run_stays_accepted_after_deletion.py` and `service_revoked_token_shares_and_accepts_unmarked.py`.

**Cost.** Accepting steps a checkout to `previewed`. The `review` of a run whose author has withdrawn accepted edits reads its passages.
