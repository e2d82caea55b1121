"""Settling with `remove` deletes a space beside the spot, and the spot's outcome does not show that."""

from _peers import confirmed, ok
from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
doc = firm.new("The cap is $250,000 per year.\n")
run = firm.edit(doc, quote("$250,000", "$1,000"))["run"]
firm.type(doc, "$1,000", 0, ",000")
firm.revert(doc, run)
before, [spot] = firm.text(doc), ok(firm.peer, firm.reviewer, doc + "/places")["spots"]
[outcome] = [it for it in spot["outcomes"] if it["action"] == "remove"]
start, end = spot["at"] - outcome.get("spaces_before", 0), spot["at"] + spot["len"] + outcome.get("spaces_after", 0)
shown = before[:start] + outcome["text"] + before[end:]
confirmed(firm.peer, firm.reviewer, f"{doc}/places/{spot['ids'][0]}/settle", {"action": "remove", "whole_spot": True})
cases.check(f"shown as {shown!r}", firm.text(doc), firm.text(doc) == shown == "The cap is per year.\n")
cases.end()
