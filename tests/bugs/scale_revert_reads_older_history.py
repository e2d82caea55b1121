"""A revert's cost follows the history from before its run began, and is paid on the event loop, so it stalls the peer
in a much-edited clause.
"""

# needs: release

from _peers import new, ok, token, up, verdict
from _scale import dice, measure, prose, rework

a = up()[0]
bot, rita = token("bot", "agent"), token("rita")
lawyers = [token("lawyer%d" % i) for i in range(6)]
worn, _ = new(a, rita, prose(16000))
for turn in range(150):
    rework(a, lawyers[turn % 6], worn, 100, 24)
fresh, _ = new(a, rita, ok(a, rita, worn)["text"])
costs = []
for name, doc in ("no earlier edits", fresh), ("15,000 earlier edits", worn):
    dice.seed(2)
    run = rework(a, bot, doc, 2000, 2)  # The same text and the same edits in both
    for who in lawyers:
        rework(a, who, doc, 100, 2)
    edited = ok(a, rita, doc)["text"]
    status, reply, used, held = measure(a, rita, doc + "/reverts", {"run": run})
    costs.append(used)
    print(
        f"{name}: the revert of 2,000 edits among 600 took {used:.2f} s of processor time, and held the loop for {held:.2f} s"
    )
    if status != 200 or ok(a, rita, doc)["text"] == edited:
        print("it was not made:", status)
        verdict(True)
verdict(costs[1] > 4 * costs[0] + 0.3)
