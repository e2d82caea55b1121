# service-14: one `/mcp` body killed a peer

**Cause.** `/mcp` was outside the guard, and its library takes some 200 bytes for each JSON value.

**Fix.** `Service::answer_mcp` checks the token, the author's share and the body's size first, and counts the values before anything is parsed. There may be 100,000,
enough for 10,000 quotes. The body's copies and values count against the author's memory until the answer. The tools' own calls are metered as before, so the
request as a whole is not, which would charge them twice.

**Tests.** `test_a_body_of_too_many_values_is_refused_before_it_is_parsed`, `service_mcp_body_kills_peer.py`.

**Cost.** One more check of the token for each call, and a new limit.

**Second try.** Deep nesting, a 30 MB ID, a 30 MB string of escapes, five million objects, and other spellings of the path. The peer peaked at 118 MiB.
