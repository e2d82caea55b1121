"""Ada restores a version, and a reviewer then takes back an agent's run that it had covered, or restores an earlier version.
Ada's Ctrl-Z of her restore brings the agent's words back, against the reviewer's decision.

In the control Ada presses Ctrl-Z before the reviewer acts.
"""

from _cluster import cluster, text
from _peers import call, give_up, new, ok, token, verdict

peer, ada, bob, bot = cluster()[0], token("ada"), token("bob"), token("bot", "agent")


def returns(by_restore, is_after):
    doc, _ = new(peer, ada, "Pay in 30 days.\n\nThe term is two years.\n")
    edits = []
    for find, replace in ("30", "60"), ("two", "ten"):
        edits.append(ok(peer, bot, doc + "/edits", {"edits": [{"find": find, "replace": replace}]}))
        ok(peer, bot, f"{doc}/runs/{edits[-1]['run']}/close", {})

    def restore(who, version):
        return ok(peer, who, doc + "/edits", {"base": ok(peer, who, doc)["version"], "edits": [{"restore": version}]})

    change = restore(ada, edits[0]["version"])["change"]
    steps = [
        lambda: call(peer, ada, doc + "/edits/undo", {"first": change, "last": change}),
        lambda: restore(bob, "original") if by_restore else ok(peer, bob, doc + "/reverts", {"run": edits[1]["run"]}),
    ]
    for step in steps[:: -1 if is_after else 1]:
        step()
    print(f"{by_restore=} {is_after=}", repr(text(peer, doc)))
    return "ten" in text(peer, doc)


if returns(False, False) or returns(True, False):
    give_up("the controls failed")
verdict(returns(False, True) | returns(True, True))
