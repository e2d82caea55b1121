"""A sweep with `spare_accepted` that was complete is `pending` after the upgrade, and its resume takes accepted words."""
# needs: e710879b

from _operate import ADA, edit, end, kill, mint, need, text
from _peers import new, ok
from _upgrade import NEW, OLD, cluster_of, upgrade

BOT = mint("bot", "agent")


def stays_done(binary, with_ctrl_z):
    peers = cluster_of(binary, binary, binary)
    p = peers[0]
    doc, _ = new(p, ADA, "Pay in 30 days.\n\nThe law of England applies.")
    if with_ctrl_z:
        slip = edit(p, BOT, doc, "30", "60")[1]["change"]
        ok(p, BOT, doc + "/edits/undo", {"first": slip, "last": slip})
    run = f"{doc}/runs/{edit(p, BOT, doc, '30', '45')[1]['run']}"
    ok(p, BOT, run + "/close", {})
    ok(p, ADA, run + "/accept", {"previewed": ok(p, ADA, doc)["version"]})
    edit(p, BOT, doc, "England", "Mars")
    request = {"author": "bot", "spare_accepted": True, "key": "once"}
    name = ok(p, ADA, "/sweeps", request)["sweep"]
    sweep = f"/sweeps/{name}"
    before = ok(p, ADA, sweep)["complete"], text(p, doc)
    need(before == (True, "Pay in 45 days.\n\nThe law of England applies."), "the sweep is wrong")
    [upgrade(peer, peers) for peer in peers]
    complete = ok(p, ADA, sweep)["complete"]
    ok(p, ADA, sweep + "/resume", {})
    print(after := (complete, text(p, doc)))
    keeps_its_name = ok(p, ADA, "/sweeps", request)["sweep"] == name
    kill(*peers)
    return after == before and keeps_its_name


need(stays_done(NEW, True) and stays_done(OLD, False), "the control is wrong")
end("" if stays_done(OLD, True) else "the sweep is open again, or has another name")
