"""Once its owner is removed from a document, a laptop goes on serving the old text with every replica in_touch."""

import time

from _cluster import ADA, cli, edit, laptop, ready, server, start
from _peers import call, end, need, new, ok, until

P = [server(i) for i in (1, 2, 3)]
start(P, P)
L, eve = laptop(20, "eve")
start([L], P)
ready(*P, L)
D, _ = new(P[0], ADA, "Pay 30 days.", authors=["eve"])
need(cli(L, eve, "pin", D[6:]).returncode == 0, "no pin")


def is_current(reply):
    return "replicas" in reply and all(it["in_touch"] for it in reply["replicas"])


need(until(lambda: is_current(call(L, eve, D)[1]), 5), "the laptop is never in touch")
need(ok(P[0], ADA, D + "/share", {"authors": []})["saved"] and edit(P[0], ADA, D, "30", "45")[1]["saved"], "not saved")
time.sleep(5)
claims = 0
for _ in range(10):
    code, reply = call(L, eve, D)
    claims += is_current(reply) and "45" not in reply["text"]
    time.sleep(0.5)
print("the last reply:", code, reply.get("text"), [it["in_touch"] for it in reply.get("replicas", [])])
end(claims and f"{claims} of 10 reads lacked an edit that was saved over 5 s before, with every replica in touch")
