"""An agent moves a clause, renumbers it and rewrites its words. Taking that clause back leaves its old words away."""

from _known import give_up
from _peers import new, ok, token, up, verdict
from _user import revert_clause

P = up()[0]
ADA, BOT = token("ada"), token("bot", "agent")
OLD = "Repairs cost $306 an hour."


def is_restored(words):
    doc, base = new(P, ADA, f"1. Audits are free.\n2. Visits are monthly.\n3. {OLD}\n4. Ohio law applies.\n")
    whole = f"1. {words}\n2. Audits are free.\n3. Visits are monthly.\n4. Ohio law applies.\n"
    run = ok(P, BOT, doc + "/edits", {"base": base, "edits": [{"text": whole}]})["run"]
    revert_clause(P, ADA, doc, run, "1", lambda text: OLD in text and words not in text)
    print(repr(ok(P, ADA, doc)["text"]))
    return OLD in ok(P, ADA, doc)["text"]


is_restored("Repairs cost $77 an hour.") or give_up("the control fails")
verdict(not is_restored("We mend faults for a flat fee."))
