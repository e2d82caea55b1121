"""`restore` gives no warning of an alarm of lost edits that comes with a backup."""

from _cluster import ADA, edit, ready, safe, server, servers, start, terminate
from _faults import flip
from _peers import TMP, call, end, need, new, run, until

P = servers()
D, _ = new(P[0], ADA, "Pay in 30 days.")
safe(P[0], 3)
terminate(*P[1:])
need(until(lambda: edit(P[0], ADA, D, "30", "ninetynine", "?stale=true", wait_ms=10)[0] == 202, 60), "no edit")
need(until(lambda: edit(P[0], ADA, D, "Pay", "Settle", "?stale=true", wait_ms=10)[0] == 202, 60), "no edit")
terminate(P[0])
flip(P[0], "ninetynine")
start(P, P)
ready(*P)


def has_alarm(p):
    return call(p, ADA, D)[1].get("lost_changes")


def restored_with_alarm():
    """What `restore` said of a new backup, if that holds the alarm. The first ones can be too early for it."""
    folder, rebuilt = f"{TMP}/b{(n := next(TRIES))}", server(n)
    run("backup", "--dir", P[1]["dir"], folder)
    said = run("restore", "--dir", rebuilt["dir"], folder)
    run("found", "--dir", rebuilt["dir"])
    start([rebuilt], [])
    ready(rebuilt)
    is_alarmed = until(lambda: has_alarm(rebuilt), 5)
    terminate(rebuilt)
    return is_alarmed and said


TRIES = iter(range(9, 250))
need(until(lambda: has_alarm(P[1]), 90), "no alarm")
said = need(until(restored_with_alarm, 120), "no backup holds the alarm")
print(said.returncode, said.stdout, said.stderr)
end("restore gave no warning" if said.returncode == 0 and "lost" not in said.stdout + said.stderr else "")
