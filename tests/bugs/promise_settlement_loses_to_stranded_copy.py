"""A keyed revert is stranded on a peer that is cut off, and sent again to another. A place of it is settled there. When the
first copy arrives, it must not overrule that settlement: the two copies are one revert, which the settler had seen.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import confirmed, new, ok, strand, token, verdict

a, b, c = peers = cluster(3)
ADA, LEE, BOT = token("ada"), token("lee"), token("bot", "agent")
WAIT, cases = {"wait_ms": 60_000}, []
for choice in (None, "exact"):
    for action in ("restore", "remove", "keep"):
        doc, _ = new(b, ADA, "Interest runs from the invoice date onwards.")
        edits = [{"find": "the invoice date", "replace": "receipt of a correct bill"}]
        run = ok(b, BOT, doc + "/edits", {"edits": edits})["run"]
        ok(b, LEE, doc + "/edits", {"edits": [{"find": "correct", "replace": "valid"}]})
        request = {"run": run, "include_unseen": True}
        passage = ok(b, ADA, doc + "/reverts", {**request, "dry_run": True})["contested"][0]["id"]
        cases.append((doc, {**request, "key": "once", "choices": {passage: choice} if choice else {}}, choice, action))
settle(peers, 120)
cut([a], [b, c])
settled = {}
for doc, request, _, action in cases:
    strand(a, ADA, doc + "/reverts?stale=true", {**request, "wait_ms": 0})
    ok(b, ADA, doc + "/reverts", {**request, **WAIT})
    place = ok(b, LEE, doc + "/places")["spots"][0]["ids"][0]
    confirmed(b, LEE, f"{doc}/places/{place}/settle", {"action": action, "whole_spot": True, **WAIT})
    settled[doc] = text(b, doc)
heal()
settle(peers, 120)
for doc, _, choice, action in cases:
    print(f"choice {choice}, {action}: {settled[doc]!r}, after the heal {text(b, doc)!r}")
verdict(any(text(b, doc) != before for doc, before in settled.items()))
