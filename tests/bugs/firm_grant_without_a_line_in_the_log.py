"""A client gives up on a grant while one server is paused. The grant takes effect, and no access log has a line for it.

The line is written after the reply is ready, and a caller who hangs up drops the call before that.
With `--control` the client waits for the reply.
"""

import json
import signal
import sys
from pathlib import Path

from _cluster import ADA, ADMIN, servers, tell, text
from _peers import call, end, need, new, ok, token, until, wait_for

P, EVE = servers(), token("eve")
p, patience = P[0], 60 if "--control" in sys.argv else 0.5
ok(p, EVE, "/me")
matter = ok(p, ADA, "/matters", {"name": "Heron"})["matter"]
doc = new(p, ADA, "The floor is 9 million.", matter=matter)[0]
ok(p, ADMIN, f"/matters/{matter}/walls", {"author": "eve", "walled": True})


def actions() -> list[str]:
    files = [file for peer in P for file in Path(peer.dir).glob("access-*.jsonl")]
    return [json.loads(line)["action"] for file in files for line in file.read_text().split("\n")[:-1]]


tell(signal.SIGSTOP, P[2])
call(p, ADA, f"/matters/{matter}/members", {"members": {"eve": "edit"}}, timeout=patience)
call(p, ADMIN, f"/matters/{matter}/walls", {"author": "eve", "walled": False}, timeout=patience)
tell(signal.SIGCONT, P[2])
need(until(lambda: text(p, doc, EVE), 10), "the writes had no effect")
wait_for(lambda: "readDoc" in actions(), 10, "nothing is logged")
lacking = {"the grant": lambda: "setMembers" not in actions(), "the lifting": lambda: actions().count("setWall") < 2}
until(lambda: not any(test() for test in lacking.values()), 8)
end("; ".join(f"{what} is in force and in no log" for what, test in lacking.items() if test()))
