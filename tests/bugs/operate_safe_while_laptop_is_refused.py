"""After a new key, the servers refuse a connected laptop's offline work, its owner's too, and status says that no edit
is held up.
"""

from _cluster import ADA, cli, edit, health, init, laptop, ready, safe, servers, start, status, terminate, text_or_error
from _peers import end, need, new, token, until

P = servers()
L, lee = laptop(9, "lee")
start([L], P[:1])
ready(L)
D, _ = new(P[0], ADA, "Pay in 30 days. Fee 10.")
need(cli(L, lee, "pin", D[6:]).returncode == 0, "no pin")
safe(P[0], 3)
terminate(*P)
need(until(lambda: health(L).get("reason") == "cut_off", 10), "the laptop is not offline")
need(
    [edit(L, token("bot", "agent"), D, "30", "45", wait_ms=0)[0], edit(L, lee, D, "10", "77", wait_ms=0)[0]]
    == [202, 202],
    "no offline edits",
)
terminate(L)
key = init("new.key")
ops = token("ops", "admin", key=key)
L, lee = laptop(9, "lee", key)
for p in P:
    p["key"] = key
start(P, P)
ready(*P)


def is_only_laptop_missed():
    """It was linked when the servers stopped, so it is awaited."""
    now = status(P[0], ops)
    up = [peer for peer in now.get("peers", []) if not peer["laptop"] and peer["up"] and not peer["doubt"]]
    return len(up) == 3 and now["short_of_copies"] == 0


need(until(is_only_laptop_missed, 30), "the servers are not back")
start([L], P[:1])
ready(L)
arrived = until(lambda: text_or_error(P[0], D, ops) == "Pay in 45 days. Fee 77.", 10)
result = cli(P[0], ops, "status")
print(f"laptop: {text_or_error(L, D, lee)!r}\nserver: {text_or_error(P[0], D, ops)!r}\n{result.stdout.splitlines()[0]}")
is_named = result.returncode == 3 and "edits refused" in result.stdout
end("" if arrived or is_named else "the edits are held up, and status does not say so")
