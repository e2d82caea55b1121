"""A whole text drops one clause's table and adds another elsewhere. Taking back that clause leaves one of the two without its head."""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
HEAD = "| Item | Fee |\n| --- | --- |\n"
START, MIDDLE = (
    "1. Fees are due.\n2. Travel is extra.\n",
    "3. The term is a year.\n4. Notices are written.\n5. Ohio law applies.\n",
)
OLD, END = f"6. Audits cost as follows.\n{HEAD}| Audit | $2,000 |\n", "7. This is the whole deal.\n"
ADDED = START + HEAD + "| Visit | $300 |\n" + MIDDLE
doc = firm.new(START + MIDDLE + OLD + END)
run = firm.edit(doc, {"text": ADDED + "6. Nobody may inspect our books.\n" + END})["run"]
status, _ = firm.revert_clause(doc, run, "6", ADDED + OLD + END)
cases.check(f"clause 6, {status}", firm.text(doc), firm.text(doc) == ADDED + OLD + END)

# The tables share only their rule, or only their titles.
for head in ["| Task | Cost |\n| --- | --- |\n", "| Item | Fee |\n| :-- | --: |\n"]:
    added = ADDED.replace(HEAD, head)
    doc = firm.new(START + MIDDLE + OLD + END)
    run = firm.edit(doc, {"text": added + "6. Nobody may inspect our books.\n" + END})["run"]
    status, _ = firm.revert_clause(doc, run, "6", added + OLD + END)
    cases.check(f"another head, {status}", firm.text(doc), firm.text(doc) == added + OLD + END)

# An agent deletes two tables, and writes the second again elsewhere. That takes its own head along.
FIRST, SECOND = f"2. Visits cost as follows.\n{HEAD}| Visit | $300 |\n", OLD
TEXT = "1. Fees are due.\n" + FIRST + MIDDLE + SECOND + END + "8. Nothing is waived.\n"
doc = firm.new(TEXT)
run = firm.run(doc)
for lines in [FIRST, SECOND]:
    firm.edit(doc, {"at": firm.text(doc).index(lines), "delete": len(lines), "insert": ""}, run=run)
firm.edit(doc, {"at": len(firm.text(doc)), "delete": 0, "insert": SECOND.replace("6.", "9.")}, run=run)
status, _ = firm.revert_clause(doc, run, "9", TEXT.replace(FIRST, ""))
cases.check(f"the second of two, {status}", firm.text(doc), firm.text(doc) == TEXT.replace(FIRST, ""))
cases.end()
