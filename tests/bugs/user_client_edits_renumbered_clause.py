"""After a lawyer renumbers, the client's doc.clause("2") is Fees, but run.replace(clause="2") edits Termination, and
reports success.
"""

from _peers import give_up
from _user import Cases, Firm, python_client

retract = python_client()
firm, cases = Firm(), Cases()
OLD = "1. Fees. Pay within 30 days.\n2. Termination. Give 30 days notice.\n3. Law. Ohio.\n"
NEW = "1. Scope. As ordered.\n2. Fees. Pay within 30 days.\n3. Termination. Give 30 days notice.\n4. Law. Ohio.\n"
for renumber in (False, True):
    path = firm.new(OLD if renumber else NEW)
    doc = retract.Client(firm.urls, firm.agent).document(path[6:])
    with doc.run("Longer payment terms") as run:
        if renumber:
            firm.edit(path, {"text": NEW}, who=firm.lawyer)
        doc.clause("2").text.startswith("2. Fees") or give_up("the read")
        try:
            run.replace("30 days", "60 days", clause="2")
            refused = False
        except retract.Refused:
            refused = True
    now = firm.text(path)
    cases.check(
        "renumbered" if renumber else "control",
        now,
        now == NEW.replace("within 30", "within 60") or renumber and refused and now == NEW,
    )
cases.end()
