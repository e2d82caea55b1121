"""An agent streams on an open live socket while forty others flood its peer. X6 says that such a socket is slowed and never
refused for its rate. It gets `rate_limited` and is closed.

In the control there is no flood.
"""

# needs: release, time

import threading
import time

from _cluster import cluster
from _live import Live
from _peers import call, give_up, new, ok, token, verdict

ADA, BOT, EDITS = token("ada"), token("bot", "agent"), 3000
AGENTS = [token(f"flood{n}", "agent") for n in range(40)]
a = cluster(relayed=False)[0]
large, base = new(a, ADA, "".join(f"Line {n} ends.\n" for n in range(20_000)))


def flood(agent, end):
    while time.time() < end:
        if (
            call(
                a, agent, large + "/edits", {"base": base, "edits": [{"at": 50 * n, "insert": "0"} for n in range(900)]}
            )[0]
            == 429
        ):
            time.sleep(0.1)


def is_refused(agents):
    doc = new(a, ADA, "Pay in 30 days.\n")[0]
    run, live = ok(a, BOT, doc + "/runs", {}), Live(a, doc, BOT, timeout=90)
    live.expect("welcome")
    for agent in agents * 4:
        threading.Thread(target=flood, args=(agent, time.time() + 8), daemon=True).start()
    time.sleep(1)
    for n in range(1, EDITS + 1):
        first = {"run": run["run"], "base": run["version"]} if n == 1 else {}
        live.send({"edit": {"n": n, "splices": [{"at": n - 1, "insert": "Z "[n % 2]}], **first}})
    while "saved" in (message := live.expect("saved")) and message["saved"]["n"] < EDITS:
        pass
    print(message)
    return "saved" not in message


if is_refused([]):
    give_up("the control")
verdict(is_refused(AGENTS))
