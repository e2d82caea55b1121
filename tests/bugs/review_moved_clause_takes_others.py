"""An agent moves a whole clause and changes another. Taking back the moved clause takes back the other's change too."""

from _known import cluster, give_up, text
from _peers import new, ok, token, verdict
from _user import revert_clause

P = cluster(3, relayed=False)[0]
ADA, BOT = token("ada"), token("bot", "agent")
ONE, TWO = "1. Audits are free of charge.\n", "2. Visits are made each month.\n"
THREE = "3. Repairs are made at cost.\nParts are billed as extras.\nLabour is not charged for.\n"
FOUR, ADDED = "4. Ohio law applies.\nIts courts decide.\n", "Each side bears its own costs.\n"
LONG_ONE, FIVE = ONE + "They take a day.\n", "5. Notices go by post.\nThey count after a week.\n"


def spaced(*clauses):
    return "".join(clause + "\n" for clause in clauses)


# The first text, the agent's, the clause to take back, and what is to remain.
CASES = {
    "control": (spaced(ONE, TWO, THREE, FOUR), spaced(ONE, THREE, FOUR, TWO), "2", spaced(ONE, TWO, THREE, FOUR)),
    "1 is deleted": (spaced(ONE, TWO, THREE, FOUR), spaced(THREE, FOUR, TWO), "2", spaced(TWO, THREE, FOUR)),
    "5 gains a line": (
        LONG_ONE + THREE + FOUR + FIVE,
        THREE + "Tools are lent for nothing.\n" + LONG_ONE + FIVE + ADDED + FOUR,
        "1",
        None,
    ),
}
bad = False
for name, (first, whole, clause, wanted) in CASES.items():
    doc, base = new(P, ADA, first)
    run = ok(P, BOT, doc + "/edits", {"base": base, "edits": [{"text": whole}]})["run"]
    print(
        [(it["clause"], it["original"], it["written"]) for it in ok(P, ADA, f"{doc}/runs/{run}/passages")["passages"]]
    )
    revert_clause(P, ADA, doc, run, clause, wanted or (lambda text: ADDED in text))
    print(name, repr(text(P, doc)))
    if text(P, doc) != wanted if wanted else ADDED not in text(P, doc):
        bad = name != "control" or give_up("the control fails")
verdict(bad)
