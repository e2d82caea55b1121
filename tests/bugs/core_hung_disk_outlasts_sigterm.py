"""SIGTERM does not end a server whose disk hangs, although that has said `disk_failed` and has no clients. It waits for its
disk's threads without a limit. SIGKILL ends it at once.

The control has a sound disk."""

# needs: cc, time

from _cluster import cluster, settle
from _hung import ENV, FLAG
from _peers import call, give_up, new, token, until, verdict, wait_for

sick, other, _ = peers = cluster(3, relayed=False, env=ENV)


def ends():
    sick.process.terminate()
    return until(lambda: sick.process.poll() is not None, 12)


if not ends():
    give_up("the control failed")
sick.start(env=ENV)
settle(peers)
FLAG.touch()
new(other, token("ada"), "Pay within 30 days.")
wait_for(lambda: call(sick, "", "/health")[1].get("reason") == "disk_failed", 20, "the hung disk went unnoticed")
verdict(not ends())
