"""The upgrade ends an acceptance of words whose author had used Ctrl-Z there before it, so a sparing sweep takes them."""
# needs: e710879b

from _operate import ADA, edit, end, kill, mint, need, text
from _peers import new, ok
from _upgrade import NEW, OLD, cluster_of, upgrade

BOT = mint("bot", "agent")


def is_spared(binary, with_ctrl_z):
    peers = cluster_of(binary, binary, binary)
    p = peers[0]
    doc, _ = new(p, ADA, "Pay in 30 days.")
    if with_ctrl_z:
        slip = edit(p, BOT, doc, "30", "60")[1]["change"]
        ok(p, BOT, doc + "/edits/undo", {"first": slip, "last": slip})
    run = f"{doc}/runs/{edit(p, BOT, doc, '30', '45')[1]['run']}"
    ok(p, BOT, run + "/close", {})
    accepted = ok(p, ADA, run + "/accept", {"previewed": ok(p, ADA, doc)["version"]})
    need(accepted["review"] == "accepted" and accepted["saved"], "the run is not accepted")
    [upgrade(peer, peers) for peer in peers]
    review = ok(p, ADA, run)["review"]
    ok(p, ADA, "/sweeps", {"author": "bot", "spare_accepted": True})
    print(review, now := text(p, doc))
    kill(*peers)
    return (review, now) == ("accepted", "Pay in 45 days.")


need(is_spared(NEW, True) and is_spared(OLD, False), "the control is wrong")
end("" if is_spared(OLD, True) else "accepted words were swept")
