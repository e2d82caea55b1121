"""One machine is down past the grace period, and its documents have three homes again. Later another gets a new disk, and refills.
The old disk's tenure cannot be struck without the dead machine, and still counts in the quorum. So although three homes are well,
no peer takes a keyed write in those documents any more.

The control restarts that server with the disk that it had."""
# needs: time

import time

from _cluster import cluster, status
from _peers import call, give_up, new, ok, token, verdict, wait_for

*P, dead = cluster(4, "--grace", "3s", relayed=False)
ada, bot = token("ada"), token("bot", "agent")
docs = [new(P[0], ada, "Pay within 30 days.")[0] for _ in range(8)]
time.sleep(2)
dead.stop()
homes = lambda doc: {it["machine"] for it in ok(P[0], ada, doc)["replicas"] if it["in_touch"]}


def trial(key, restart):
    wait_for(lambda: all(len(homes(doc)) == 3 for doc in docs), 30, "the documents did not get three homes again")
    time.sleep(3)
    restart()
    P[2].start()
    time.sleep(20)
    wait_for(lambda: all(len(homes(doc)) == 3 for doc in docs), 30, "the server did not catch up")
    stuck = 0
    for doc in docs:
        edit = ok(P[2], bot, doc + "/edits", {"edits": [{"find": "30", "replace": "90"}]})
        if not edit["saved"]:
            give_up("an edit without a key is not saved")
        replies = [call(p, ada, doc + "/reverts?resent=true", {"run": edit["run"], "key": key}) for p in P]
        print("  ", [code if code < 300 else reply["error"]["code"] for code, reply in replies])
        bare = {"edits": [{"find": "days", "replace": f"days, {key}"}], "key": f"edit on {key}"}
        is_saved = any(call(p, ada, doc + "/edits?resent=true", bare)[0] == 200 for p in P)
        stuck += not is_saved or all(code >= 300 for code, _ in replies)
    print(
        f"{key}: no peer takes the revert or the edit in {stuck} of {len(docs)} documents; at risk:",
        status(P[0])["at_risk"],
    )
    return stuck


if trial("the same disk", P[2].stop):
    give_up("the control failed")
verdict(trial("a new disk", P[2].wipe))
