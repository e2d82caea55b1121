# service-16: a quote's own length was not counted

**Showed.** A 30 MB quote held the loop or killed the peer. A quote of blanks held the agents' lane for minutes after its client had gone.

**Cause.** The quote was not counted as work. U+FDFA folded to eleven times its bytes. The quote, or the blank space at its edges, was read again at each match.
A request kept its lane for all its edits.

**Fix.** A quote has a limit of a million characters, and counts as work. The two phrase ligatures are not expanded, a fold's pieces take half the room, and the search
for similar passages stops at a million hits. Edges are read once. A request resolves 4 MiB in one turn, so others get theirs and a dropped request stops.

**Tests.** `a_quote_past_its_limit_is_refused_wherever_it_stands`, `a_long_quote_is_not_read_again_at_each_match`, `one_turn_searches_only_its_share`,
`service_long_quote_kills_peer.py`, `service_one_quote_blocks_all_agents.py`.

**Cost.** A new limit. U+FDFA and U+FDFB match only themselves.

**Second try.** Three quotes at once in 10 million Hangul characters with a link took 1,120 MiB, since each character needed 16 bytes for the way back from the folded
text. `pieces.rs` keeps that in about four, and the same takes 550 MiB: `service_hangul_quotes_take_memory.py`. A look-up now reads up to 16 pieces after its binary search.

**A fault of the fix.** It counted each quote's bytes once for every edit of the request, so 10,000 short quotes got 413, against limits.md. A quote is read once, and now counts once.
The trial `most_quotes` in `tests/limits` showed it.
