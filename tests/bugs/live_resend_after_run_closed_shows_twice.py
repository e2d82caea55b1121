"""A resent live edit gets `run_closed` from a peer that lacks its first copy. Done as live.md says, it shows twice."""

from _cluster import cluster, cut, heal, settle, text
from _live import Live
from _peers import give_up, new, ok, token
from _user import Cases

peers = a, b, c = cluster(3)
ada, cases = token("ada"), Cases()
TEXT = "Pay within 30 days.\n"


def ask(socket, kind, **body):
    socket.send({kind: body})
    while True:
        ((kind, answer),) = socket.next().items()
        if kind == "closed" or (kind != "saved" and answer.get("n") == body["n"]):
            return answer


def type_in(socket, n, **first):
    return [
        ask(socket, "edit", n=n, splices=[{"at": 0, "insert": "The fee "}], **first),
        ask(socket, "edit", n=n + 1, splices=[{"at": 8, "insert": "is 500. "}]),
    ]


def trial(name, is_closed, is_taken):
    doc, base = new(a, ada, TEXT)
    run = ask(Live(b, doc, ada), "open", n=1, automatic=True)["run"]
    settle(peers)
    if is_taken:
        # Ada has moved to another peer, which is cut off and takes her edits.
        socket = Live(a, doc, ada)
        socket.expect("welcome")
        cut([a], [b, c])
        if not all("id" in answer for answer in type_in(socket, 1, run=run, base=base)):
            give_up("the edits were not taken")
    if is_closed:
        # As the peer does after a pause.
        ok(b, ada, f"{doc}/runs/{run}/close", {})
    socket = Live(b, doc, ada)
    code = type_in(socket, 1, run=run, base=base)[0].get("code")
    if code == "run_closed":
        ask(socket, "open", n=3, automatic=True)
        type_in(socket, 4, base=base)
    if is_closed:
        later = type_in(Live(b, doc, ada), 1, run=run, base=ok(b, ada, doc)["version"])[0].get("code")
        cases.check(name + ", and an edit that has seen the close", later, later == "run_closed")
    heal()
    settle(peers)
    cases.check(name, (code, text(c, doc)), text(c, doc) == "The fee is 500. " + TEXT)


trial("the run is open", False, True)
trial("no peer has taken the edits", True, False)
trial("a silent peer has", True, True)
cases.end()
