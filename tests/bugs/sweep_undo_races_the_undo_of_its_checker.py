"""A checker reverts a drafter's run, and the drafter is swept, which joins that revert. The undo of that sweep then races a
step about the checker on another server. Afterwards the run stands as no order of the steps would leave it.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import call, new, ok, token, verdict, wait_for

a, b, c = peers = cluster(3)
ADA, BOB = token("ada"), token("bob")
OLD, DRAFT = "Pay on the invoice date.\n", "Pay on first demand.\n"


def agree(doc):
    wait_for(lambda: len({call(p, ADA, doc)[1].get("version") for p in peers}) == 1, 60, "the servers never agree")


def story(name, is_checker_swept_before, races):
    drafter, checker = "drafter-" + name, "checker-" + name
    doc, _ = new(a, ADA, OLD)
    run = ok(
        a, token(drafter, "agent"), doc + "/edits", {"edits": [{"find": "the invoice date", "replace": "first demand"}]}
    )["run"]
    revert = ok(a, token(checker, "agent", "--reviewer"), doc + "/reverts", {"run": run})["revert"]
    agree(doc)
    first = "/sweeps/" + ok(a, ADA, "/sweeps", {"author": drafter})["sweep"]
    agree(doc)
    other = "/sweeps", {"author": checker}
    if is_checker_swept_before:
        other = "/sweeps/" + ok(b, BOB, *other)["sweep"] + "/undo", {}
    agree(doc)
    settle(peers)
    if races:
        cut([a], [b, c])
    ok(a, ADA, first + "/undo", {"wait_ms": 1500})
    races or agree(doc)
    second = ok(b, BOB, other[0], {**other[1], "wait_ms": 1500})
    heal()
    settle(peers)
    time.sleep(1)
    agree(doc)
    wanted, got = OLD if is_checker_swept_before else DRAFT, text(c, doc)
    print(
        name,
        repr(got),
        "right" if got == wanted else "WRONG",
        "; the checker's revert:",
        ok(c, ADA, f"{doc}/reverts/{revert}")["state"],
    )
    if got != wanted:
        second = "/sweeps/" + second["sweep"]
        for path, body in (
            (first, None),
            (second, None),
            (first + "/undo", {}),
            (second + ("/undo" if is_checker_swept_before else "/resume"), {}),
        ):
            reply = call(c, ADA, path, body)[1]
            print(
                "  ",
                "drafter" if path.startswith(first) else "checker",
                path.split("/")[3:],
                reply.get("complete"),
                [it["state"] for it in reply.get("docs", [])],
                repr(text(c, doc)),
            )
    return got != wanted


if any([story("control-1", True, False), story("control-2", False, False)]):
    raise SystemExit(2)
verdict(any([story("both-undone", True, True), story("undo-and-sweep", False, True)]))
