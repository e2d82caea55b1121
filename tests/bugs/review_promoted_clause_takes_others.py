"""An agent makes a new clause of a line, and deletes text near that line's old place. Taking back the clause restores that text too."""

from _known import cluster, give_up, text
from _peers import new, ok, token, verdict
from _user import revert_clause

P = cluster(3, relayed=False)[0]
ADA, BOT = token("ada"), token("bot", "agent")
AUDITS, VISITS = "Audits are free of charge.\n", "1.2 Visits are made each month.\n"
REPAIRS, LAW = "1.3 Repairs are made at cost. Parts are extra.\n", "2. Law\n2.1 Ohio law applies.\n"
FEES, TAX, LATE = "1. Fees are due monthly.\n", "Tax is extra in every case.\n", "Late fees bear interest.\n"
DISPUTES, OHIO = "Disputes pause payment.\n", "2. Ohio law applies.\n"
SECTIONS = "1. Fees\n1.1 " + AUDITS + VISITS + REPAIRS + LAW
CASES = {
    "control": (SECTIONS, SECTIONS.replace(REPAIRS, "") + "3. Notices go by post.\n", REPAIRS),
    "1.1 becomes 3": (SECTIONS, "1. Fees\n" + VISITS + LAW + "3. " + AUDITS, REPAIRS),
    "a line of 1 becomes 3": (FEES + TAX + LATE + DISPUTES + OHIO, FEES + LATE + OHIO + "3. " + TAX, DISPUTES),
}
bad = False
for name, (first, whole, deleted) in CASES.items():
    doc, base = new(P, ADA, first)
    run = ok(P, BOT, doc + "/edits", {"base": base, "edits": [{"text": whole}]})["run"]
    revert_clause(P, ADA, doc, run, "3", first.replace(deleted, ""))
    print(name, repr(text(P, doc)))
    if text(P, doc) != first.replace(deleted, ""):
        bad = name != "control" or give_up("the control fails")
verdict(bad)
