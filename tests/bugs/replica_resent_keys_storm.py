"""Both sides of a cut take the same long row of keystrokes. They must show once, with no storm of changes at the heal."""

import http.client

from _cluster import ADMIN, cluster, cut, heal, settle, text
from _live import Live
from _peers import call, give_up, new, ok, token, until, verdict, wait_for

EDITS = 300
# For all three servers together.
MOST_CHANGES = 20

a, b, c = peers = cluster(3)
ada, kim = token("ada"), token("kim")


def written():
    total = 0
    for peer in peers:
        link = http.client.HTTPConnection(peer["url"][7:], timeout=120)
        try:
            link.request("GET", "/metrics", headers={"Authorization": "Bearer " + ADMIN})
            lines = link.getresponse().read().decode().splitlines()
        except TimeoutError:
            print(peer.name, "no longer answers")
            verdict(True)
        total += sum(int(line.split()[1]) for line in lines if line.startswith("retract_changes_written"))
    return total


def begin():
    doc, _ = new(a, ada, "Items: w0; end.")
    run = ok(a, ada, doc + "/runs", {})["run"]
    version = ok(a, ada, doc)["version"]
    wait_for(
        lambda: all(call(peer, ada, doc)[1].get("version") == version for peer in peers), 60, "the run never spread"
    )
    settle(peers)
    cut([a], [b, c])
    send(b, kim, doc, "end.", "end. Signed.")  # On equal texts, both sides would build the same changes.
    return doc, run, version


def send(peer, who, doc, find, replace, **more):
    body = {"edits": [{"find": find, "replace": replace}], "wait_ms": 0, **more}
    wait_for(lambda: call(peer, who, doc + "/edits", body)[0] in (200, 202), 60, "%s refused %r" % (peer.name, replace))


def typed():
    """A live client's keystrokes, which it sends again to another server."""
    doc, run, version = begin()
    keys = ("some more words " * EDITS)[:EDITS]
    for peer in (a, b):
        live = Live(peer, doc, ada, timeout=60, stale=True)
        "welcome" in live.expect("welcome") or give_up("no welcome from " + peer.name)
        for n, key in enumerate(keys):
            first = {} if n else {"run": run, "base": version}
            live.send({"edit": {"n": n + 1, "splices": [{"at": 11 + n, "insert": key}], **first}})
        while (answer := live.expect("change")).get("change", {}).get("n") != EDITS:
            "change" in answer or give_up("%s answered %s" % (peer.name, answer))
        live.sock.close()
    return doc, "Items: w0; %send. Signed." % keys


def storms(name, doc, wanted):
    before = written()
    heal()

    def agree():
        versions = {call(peer, ada, doc)[1].get("version") for peer in peers}
        return len(versions) == 1 and None not in versions

    until(lambda: agree() or written() - before > MOST_CHANGES, 150, 0.5)
    count = written() - before
    is_right = count <= MOST_CHANGES and agree() and all(text(peer, doc) == wanted for peer in peers)
    print("%s: %d changes for %d edits, and the servers %s" % (name, count, EDITS, "agree" if is_right else "differ"))
    return not is_right


verdict(storms("keystrokes", *typed()))
