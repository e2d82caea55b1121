"""A keyed take-back of an author is tried on both sides of a cut, and each try selects by what its peer holds. The one whose
receipt is not the saved one then takes that author's later work too, or outvotes a colleague's `original`."""

from _cluster import cluster, cut, heal, settle, text
from _peers import call, confirmed, new, ok, token, until, wait_for
from _user import Cases, quote

ADA, MAX, LEE = token("ada"), token("max"), token("lee")
P, cases = cluster(5), Cases()
TEXT, BODY = "Pay on the invoice date.\nThe law is English.\n", {"author": "max", "key": "k", "wait_ms": 300}
SWISS, RECEIPT = TEXT.replace("English", "Swiss"), ("the invoice date", "receipt of a correct invoice")


def edit(peer, who, doc, old, words):
    run = ok(peer, who, doc + "/runs", {"wait_ms": 0})["run"]
    ok(peer, who, doc + "/edits", {"run": run, "edits": [quote(old, words)], "wait_ms": 0})
    return run


def prepare():
    doc, _ = new(P[0], ADA, TEXT, replicas=5)
    return doc, edit(P[0], MAX, doc, *RECEIPT)


def take_back(peer, path, *statuses, body=BODY):
    """In the first moments of a cut it gets 409."""
    return wait_for(lambda: (it := call(peer, ADA, path, body))[0] in statuses and it, 60, f"no {statuses} for {path}")[
        1
    ]


def expect(name, doc, wanted):
    until(lambda: all(text(peer, doc) == wanted for peer in P), 10)
    texts = {text(peer, doc) for peer in P}
    cases.check(name, texts, texts == {wanted})


def later_work(near, far, doc, query, body=BODY):
    first = take_back(near[0], doc + "/reverts", 200, body=body)
    edit(far[0], MAX, doc, "English", "Swiss")
    take_back(far[0], doc + "/reverts", 200, body={**body, "dry_run": True})
    take_back(far[0], doc + "/reverts" + query, 200, 202, 503, body=body)
    return first["revert"]


(resent, _), (unsaid, _), (blank, old), (chosen, run), (split, _) = (prepare() for _ in range(5))
edit(P[0], LEE, chosen, "correct", "valid")
since = {**BODY, "since": ok(P[0], ADA, f"{blank}/runs/{old}")["started_ms"] + 1}
control, _ = prepare()
take_back(P[0], control + "/reverts", 200)
settle(P)
near, far = P[:4], P[4:]
cut(near, far)
later_work(near, far, control, "?resent=true")
later_work(near, far, resent, "?resent=true")
first = later_work(near, far, unsaid, "")
later_work(near, far, blank, "", since)
edit(far[0], MAX, chosen, "English", "Swiss")
take_back(far[0], chosen + "/reverts", 202)
confirmed(near[0], LEE, chosen + "/reverts", {"run": run, "contested": "original"})
take_back(near[0], chosen + "/reverts?resent=true", 200)
heal()
settle(P)
expect("the control: the first try had spread before the cut", control, SWISS)
expect("a retry that says resent", resent, SWISS)
expect("one that does not", unsaid, SWISS)
expect("the first try had selected nothing", blank, SWISS.replace(*RECEIPT))
expect("a stranded first try against `original`", chosen, SWISS)
names = {ok(peer, ADA, unsaid + "/reverts", BODY)["revert"] for peer in P}
cases.check("every peer gives the saved receipt", names, names == {first})
undo = ok(P[4], ADA, f"{unsaid}/reverts/{first}/undo", {})["revert"]
expect("its undo", unsaid, SWISS.replace(*RECEIPT))
ok(P[4], ADA, f"{unsaid}/reverts/{undo}/undo", {})
expect("its redo", unsaid, SWISS)

settle(P)
cut(P[:3], P[3:])
later_work(P[:3], P[3:], split, "?resent=true")
heal()
settle(P)
expect("both sides can save", split, SWISS)
cases.end()
