"""An agent puts clauses out of order without renumbering them, and changes one. Taking that one back does only a part."""

from _known import cluster, text
from _peers import new, ok, token, verdict
from _user import revert_clause

P = cluster(3, relayed=False)[0]
ADA, BOT = token("ada"), token("bot", "agent")
ONE, TWO = "1. Audits are free of charge.\n", "2. Visits are made each month.\n"
THREE, PARTS, FOUR = "3. Repairs cost $306 an hour.\n", "Parts are billed as extras.\n", "4. Ohio law applies.\n"
bad = False
for first, whole, wanted in [
    (ONE + TWO + THREE + FOUR, THREE.replace("306", "77") + ONE + TWO + FOUR, ONE + TWO + THREE + FOUR),
    # Here the redline has clause 4 as the one that moved, so that stays where it is.
    (ONE + TWO + THREE + PARTS + FOUR, ONE + TWO + FOUR + THREE, ONE + TWO + FOUR + THREE + PARTS),
]:
    doc, base = new(P, ADA, first)
    run = ok(P, BOT, doc + "/edits", {"base": base, "edits": [{"text": whole}]})["run"]
    status, _ = revert_clause(P, ADA, doc, run, "3", wanted)
    print(status, repr(text(P, doc)))
    bad |= status != 200 or text(P, doc) != wanted
verdict(bad)
