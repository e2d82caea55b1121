"""Ben goes on with a server's automatic run on Ada's offline laptop, and then sends those edits again to the server.

That has closed the run. If it says `run_closed`, he makes them again in a new run, and they show twice once the laptop is back.
"""

from typing import Any

from _cluster import Peer, cli, cluster, ready, terminate, text
from _live import Live
from _peers import call, need, new, ok, token, verdict, wait_for

TEXT, BEN = "Pay within 30 days.\n", token("ben")


def ask(socket: Live, kind: str, **body: Any) -> Any:
    socket.send({kind: body})
    while True:
        ((kind, answer),) = socket.next().items()
        if kind == "closed" or (kind != "saved" and answer.get("n") == body["n"]):
            return answer


servers = server, *_ = cluster(3, relayed=False)
laptop = Peer("laptop", owner="ada")
laptop.join = servers
ready(laptop.start())
doc, base = new(server, BEN, TEXT)
need(cli(laptop, laptop.token, "pin", doc.removeprefix("/docs/")).returncode == 0, "the laptop pins nothing")
run = ask(Live(server, doc, BEN), "open", n=1, automatic=True)["run"]
wait_for(lambda: call(laptop, BEN, f"{doc}/runs/{run}")[0] == 200, 20, "the laptop did not get the run")

socket, edit = Live(laptop, doc, BEN), {"base": base, "splices": [{"at": 0, "insert": "The fee is 500. "}]}
socket.expect("welcome")
terminate(*servers)
need("id" in ask(socket, "edit", n=1, run=run, **edit), "the laptop did not take the edit")
terminate(laptop)
ready(*[peer.start() for peer in servers])
ok(server, BEN, f"{doc}/runs/{run}/close", {})

socket = Live(server, doc, BEN)
if ask(socket, "edit", n=1, run=run, **edit).get("code") == "run_closed":
    ask(socket, "open", n=2, automatic=True)
    ask(socket, "edit", n=3, **edit)
ready(laptop.start())
versions = lambda: {call(peer, BEN, doc)[1].get("version") for peer in (*servers, laptop)}
wait_for(lambda: len(versions()) == 1, 30, "the replicas differ")
print(repr(text(server, doc)))
verdict(text(server, doc) != "The fee is 500. " + TEXT)
