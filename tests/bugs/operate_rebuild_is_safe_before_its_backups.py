"""A cluster that is rebuilt from backups says Safe, denies saved documents and completes sweeps before the peer with the
restored folder has started, although every `--join` names that peer.

The backups go into one new folder and `found` is run on another, as operating.md allows. In the control the peer with the
backups is one of the first two to start.
"""

# needs: time

from _cluster import cli, edit, init, kill, ready, safe, server, servers, start, text_or_error
from _peers import TMP, call, end, need, new, run, token, until

old = servers()
doc, _ = new(old[0], token("ada"), "Liability is capped.")
need(edit(old[0], token("bot", "agent"), doc, "capped", "unlimited")[1].get("saved"), "the edit is not saved")
safe(old[0], 3)
backups = [f"{TMP}/{p['machine']}.backup" for p in old]
for p, file in zip(old, backups, strict=True):
    need(run("backup", "--dir", p["dir"], file).returncode == 0, "no backup")
kill(*old)


def wrong_answers(n, is_late):
    key = init(f"key-{n}")
    ada, ops = token("ada", key=key), token("ops", "admin", key=key)
    P = a, b, c = [server(n + i, key=key) for i in (1, 2, 3)]
    need(run("restore", "--dir", (c if is_late else b)["dir"], *backups).returncode == 0, "no restore")
    start([a, b], P)
    ready(a, b)
    until(lambda: cli(a, ops, "status").returncode == 0, 5)
    said = cli(a, ops, "status").stdout.splitlines()[0]
    read, listed = call(a, ada, doc)[0], call(a, ada, "/docs")[1]
    read = call(a, ada, doc)[0] if read == 503 else read
    sweep = call(a, ada, "/sweeps", {"author": "bot"})[1]
    start([c], P)
    safe(a, 3, ops)
    resumed = call(a, ada, f"/sweeps/{sweep.get('sweep')}/resume", {})[1]
    after = text_or_error(a, doc, ops)
    print(f"  {said}\n  read {read}, list {listed.get('whole')} of {len(listed.get('docs', []))}")
    print(f"  sweep complete: {sweep.get('complete')}, its resume: {resumed.get('complete')}, then {after!r}")
    kill(*P)
    return read == 404 or (sweep.get("complete") and "unlimited" in after)


print("control:")
need(not wrong_answers(10, False), "the control")
print("the peer with the backups starts last:")
end("two empty disks answer for the rebuilt cluster" if wrong_answers(20, True) else "")
