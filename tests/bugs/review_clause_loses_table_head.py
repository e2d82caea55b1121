"""A whole text drops one clause's table and adds another elsewhere. Taking back that clause leaves one of the two without its head."""

# open: clause-loses-table-head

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
status, _ = firm.revert(doc, run, clause="6")
cases.check(f"clause 6, {status}", firm.text(doc), firm.text(doc) == ADDED + OLD + END)
cases.end()
