"""A keyed edit is sent to a laptop in the first moments of a cut. It gets `cut_off` with `pending: true`, which says that it takes
effect at the heal even if it is never sent again. It never does.

The control sends it to a home."""
# needs: time

import time

from _cluster import Peer, cli, cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, until, verdict, wait_for

P = cluster(3)
bot, laptop = token("bot", "agent"), Peer("laptop", "ada")
laptop.join = P
laptop.start()
wait_for(lambda: call(laptop, "", "/health")[1].get("ready"), 20, "the laptop is not ready")


def trial(peer):
    doc, _ = new(P[1], laptop.token, "Pay within 30 days.")
    run = ok(P[1], bot, doc + "/edits", {"edits": [{"find": "30", "replace": "90"}]})["run"]
    ok(P[1], bot, f"{doc}/runs/{run}/close", {})
    if cli(laptop, laptop.token, "pin", doc[6:]).returncode:
        give_up("the pin failed")
    settle(P)
    others = [it for it in [*P, laptop] if it is not peer]
    ok(peer, laptop.token, doc)
    cut([peer], others)
    status, reply = call(peer, laptop.token, doc + "/edits", {"edits": [{"find": "90", "replace": "30"}], "key": "k"})
    if status != 503 or not reply["error"].get("pending"):
        give_up(f"{peer.name} promises nothing: {status} {reply}")
    # The relay holds bytes back, where a real cut drops them. So the links have to time out first.
    time.sleep(6)
    heal()
    is_done = until(lambda: all("30 days" in text(it, doc, laptop.token) for it in [peer, *others]), 20)
    print(f"pending on {peer.name}; after the heal:", repr(text(P[1], doc)))
    return is_done


if not trial(P[0]):
    give_up("the control failed")
verdict(not all([trial(laptop), trial(laptop)]))
