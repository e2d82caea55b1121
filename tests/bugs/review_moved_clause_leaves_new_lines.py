"""An agent's whole text moves a clause and changes its last lines. Taking back that clause leaves the new lines behind."""

from _known import cluster, give_up, text
from _peers import new, ok, token, verdict
from _user import revert_clause

P = cluster(3, relayed=False)[0]
ADA, BOT = token("ada"), token("bot", "agent")
ONE, REST = (
    "1. Audits are free.\n",
    "2. Visits are made each month.\nThey take a day.\nThey need notice.\n3. Repairs are made at cost.\nParts are extra.\nLabour is not.\n",
)
TABLE = "4. Travel is charged as follows.\n| Item | Fee |\n| --- | --- |\n| Rail | $300 |\n"
PROSE = "4. Travel is charged as follows.\nEach trip by rail costs $300.\n"
bad = False
for old in TABLE, PROSE:
    for is_moved in False, True:
        first, changed = ONE + REST + old, old.replace("300", "900")
        doc, base = new(P, ADA, first)
        whole = ONE + (changed + REST if is_moved else REST + changed)
        run = ok(P, BOT, doc + "/edits", {"base": base, "edits": [{"text": whole}]})["run"]
        passages = [(it["clause"], it["written"]) for it in ok(P, ADA, f"{doc}/runs/{run}/passages")["passages"]]
        status, reply = revert_clause(P, ADA, doc, run, "4", first)
        print(is_moved, passages, "\n ", status, len(reply.get("spots", [])), "spots", repr(text(P, doc)))
        if text(P, doc) != first:
            bad = is_moved or give_up("the control fails")
verdict(bad)
