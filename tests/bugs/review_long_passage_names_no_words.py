"""A spot in a long passage has no outcomes, so nothing names the lawyer's words that `restore` deletes."""

from _peers import confirmed, ok
from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
doc = firm.new("Fees are due.\n")
terms = "".join(f" Invoice {n} is payable on receipt." for n in range(60))
run = firm.edit(doc, quote("due.", "due." + terms))["run"]
firm.type(doc, "Invoice 7 is", 0, " promptly")
firm.type(doc, "Invoice 50 is", 0, " never")
firm.revert(doc, run)
spot = ok(firm.peer, firm.reviewer, doc + "/places")["spots"][0]
named = " ".join(words["text"] for it in spot["outcomes"] if it["action"] == "restore" for words in it["removes"])
confirmed(firm.peer, firm.reviewer, f"{doc}/places/{spot['ids'][0]}/settle", {"action": "restore", "whole_spot": True})
gone = [word for word in ["promptly", "never"] if word not in firm.text(doc)]
cases.check(f"`restore` deletes {gone} and names", named, bool(gone) and all(word in named for word in gone))
cases.end()
