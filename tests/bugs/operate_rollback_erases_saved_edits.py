"""An earlier release starts on a folder of a later format level, and erases saved edits, restrictions and all revocations."""

# needs: last

import time

from _cluster import ADA, ADMIN, edit, level_of, ready, safe, server, start, status, terminate, text_or_error
from _peers import LAST, R, call, end, need, new, ok, token, until

EVE, MAL = token("eve"), token("mal")
P = [server(i) for i in (1, 2, 3)]
start(P, P, binary=LAST)
ready(*P)
D, _ = new(P[0], ADA, "Pay in 30 days.")
ok(P[0], ADMIN, "/tokens/revoke", {"token": MAL})
time.sleep(1)
terminate(*P)
start(P, P)
ready(*P)
safe(P[0], 3)
need(until(lambda: all(status(p).get("level") == level_of(R) for p in P), 30), "the level does not rise")
need(
    edit(P[0], ADA, D, "30", "45")[0] == 200 and call(P[0], ADA, D + "/share", {"authors": ["ada"]})[0] == 200,
    "not saved",
)
safe(P[0], 3)
look = lambda: (text_or_error(P[0], D), call(P[0], EVE, D)[0], call(P[0], MAL, "/me")[0])
before = look()
need(before == ("Pay in 45 days.", 403, 401), before)
terminate(*P)
# The old release may refuse to start, or fail in any other way, as long as it changes nothing.
start(P, P, binary=LAST)
time.sleep(3)
text_or_error(P[0], D)
time.sleep(2)
terminate(*P)
start(P, P)
ready(*P)
is_safe = until(lambda: status(P[0]).get("safe"), 10)
after = look()
print(
    f"text, a shut-out user, a revoked token\nupgraded:              {before}\nrolled back and forth: {after}, Safe: {is_safe}"
)
end("" if after == before else "the old release has changed the folders")
