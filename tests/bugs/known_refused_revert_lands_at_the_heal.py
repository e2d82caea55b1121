"""A keyed revert reaches a server that is cut off. Its retry on another gets 409 `missing_changes`, which means that nothing happens,
then or later. The run is reverted at the heal all the same, so the retry has to say that the outcome is unknown.

In the control the second server gets the only try, which is refused and does nothing.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, verdict

ADA, BOT = token("ada"), token("bot", "agent")
a, b, c = P = cluster()


def story(is_retry):
    doc, _ = new(a, ADA, "Pay in 30 days.\n")
    run = ok(a, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
    settle(P)
    cut([a], [b, c])
    revert = {"run": run, "key": "take-back", "wait_ms": 1500}
    first = is_retry and call(a, ADA, doc + "/reverts", revert)
    retry = call(b, ADA, doc + "/reverts" + "?resent=true" * is_retry, revert)
    heal()
    settle(P)
    print(f"first try: {first}\nretry: {retry}\nafter the heal: {text(b, doc)!r}")
    return retry[0], retry[1]["error"].get("uncertain"), text(b, doc)


story(False) == (409, None, "Pay in 60 days.\n") or give_up("the control is wrong")
verdict(story(True) != (503, True, "Pay in 30 days.\n"))
