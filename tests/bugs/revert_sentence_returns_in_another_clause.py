"""An agent deletes a clause's last sentence. A lawyer presses Enter at that clause's end and types a new clause. The
revert of the agent puts the sentence at the end of her clause, and not in its own."""

from _engine import differs
from _lines import Text, listed
from _peers import need, verdict

LAST, HERS = "This does not apply to fraud.", "2.2 Customer shall indemnify Provider against all claims."
CLAUSE = f"2.1 Provider is not liable for indirect loss. {LAST}"
TEXT = f"## 2. Liability\n\n{CLAUSE}\n\n## 3. Law\n"


def wrong(edit):
    doc = Text(TEXT)
    run = doc.by_agent(edit)
    doc.keys("lawyer", doc.line("2.1")[1], "\n\n" + HERS)
    report = listed(doc.revert(run=run))
    lines = [line.strip() for line in doc.text().split("\n") if line.strip()]
    return differs(f"report {report}", lines, ["## 2. Liability", CLAUSE, HERS, "## 3. Law"])


need(not wrong({"find": "loss. " + LAST, "replace": "loss."}), "the control, where the space goes with the sentence")
verdict(wrong({"find": LAST, "replace": ""}))
