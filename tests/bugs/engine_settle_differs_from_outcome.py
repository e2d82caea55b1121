"""Settling a spot does not give the outcome that the spot showed for that action."""

from _engine import Doc, differs
from _peers import verdict


def settle(doc, action):
    before, spots = (
        doc.text(),
        [spot for spot in doc.get("/places")["spots"] if any(it["action"] == action for it in spot["outcomes"])],
    )
    if not spots:
        print(f"no spot offers `{action}` in {before!r}")
        return False
    spot = spots[0]
    shown = next(it["text"] for it in spot["outcomes"] if it["action"] == action)
    doc.post("reviewer", f"/places/{spot['ids'][0]}/settle", {"action": action, "whole_spot": True})
    return differs(
        f"`{action}` in {before!r}", doc.text(), before[: spot["at"]] + shown + before[spot["at"] + spot["len"] :]
    )


two = Doc("Buyer shall pay within 30 business days.")
ann, agent = two.swap("ann", "shall", "must"), two.swap("agent", "must", "may")
two.revert(run=agent["run"])
two.swap("bob", "business ", "")
two.revert(run=ann["run"])

cut = Doc("Buyer shall promptly pay within 30 days. Tax is extra.\n")
agent = cut.swap("agent", "promptly ", "")
cut.swap("ann", "pay", "remit")
cut.swap("ann", "Buyer shall remit within 30 days. ", "")
cut.revert(run=agent["run"], contested="original")

verdict(any([settle(two, "keep"), settle(cut, "restore")]))
