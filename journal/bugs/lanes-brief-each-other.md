# A server's lanes vouched for each other, so a revoked token got in and a slow clock stood

- **Found by** the tester of lanes.
- **How it showed.** A server of two cores restarted behind a slow link, and honoured a token that was revoked while it was down. Another restarted while cut off, with a slow clock, and an ousted owner's grant there stood after the heal. With one core neither happened.
- **Cause.** Both rules ask whether *anyone* has answered yet, and a fellow lane answers at once. It was away for just as long, and reads the same wall clock.
- **Fix.** A peer of the same machine is a witness of neither (`Node::is_beside`). It does not end the wait for a slow dial or the search for strangers, does not show that this peer was never away, and does not set the round trip that is expected of others. Of the time it can only pass on what it has kept.
- **What the tester of this fix found.** A new lane, whose ring had no other machine yet, clamped the time that a fellow passed on to its own wall clock, and called that kept. A fast clock so became the cluster's time. With no other machine's vote it now takes the fellow's time as it is.
- **Tests.** `lanes_returning_server_lets_a_revoked_token_in.py`, `lanes_take_a_slow_clock_for_the_clusters_time.py` and `lanes_that_are_new_spread_a_fast_clock.py`.
- **Cost.** A server with lanes that starts while cut off waits as long as one of a single core: 2.5 s at most.
