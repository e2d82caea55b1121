"""A live edit is on a peer that stops. Its run is closed as idle, and its resend elsewhere shows twice after the restart."""

# needs: time
from _cluster import cluster, cut, heal, settle, text
from _live import Live
from _peers import give_up, new, ok, token, verdict, wait_for

peers = a, b, c = cluster(3)
ada = token("ada")


def ask(socket, kind, **body):
    socket.send({kind: body})
    while True:
        ((kind, answer),) = socket.next().items()
        if kind == "closed" or (kind != "saved" and answer.get("n") == body["n"]):
            return answer


def copies(is_long):
    doc, base = new(a, ada, "Pay within 30 days.\n")
    run = ask(Live(b, doc, ada), "open", n=1, automatic=True)["run"]
    settle(peers)
    # Ada has moved to another peer, which is cut off and takes her edit.
    socket, edit = Live(a, doc, ada), {"base": base, "splices": [{"at": 0, "insert": "The fee is 500. "}]}
    socket.expect("welcome")
    cut([a], [b, c])
    if "id" not in ask(socket, "edit", n=1, run=run, **edit):
        give_up("the edit was not taken")
    a.stop(15)
    if is_long:
        wait_for(lambda: not ok(b, ada, f"{doc}/runs/{run}")["open"], 100, "the run was not closed")
    socket = Live(b, doc, ada)
    code = ask(socket, "edit", n=1, run=run, **edit).get("code")
    if code == "run_closed":
        ask(socket, "open", n=2, automatic=True)
        ask(socket, "edit", n=3, **edit)
    heal()
    a.start()
    settle(peers)
    print(code, repr(text(c, doc)))
    return text(c, doc).count("500")


if copies(False) != 1:
    give_up("a prompt resend did not show once")
verdict(copies(True) != 1)
