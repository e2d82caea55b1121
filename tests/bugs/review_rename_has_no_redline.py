"""A run that renames a party throughout a text of 6 million characters gets 413 for its redline."""

# needs: release

from _peers import call
from _user import Cases, Firm

LINE, LINES = "The Company" + " shall deliver the goods and" * 20 + " pay.\n", 10_500
firm, cases = Firm(), Cases()
doc = firm.new(LINE * LINES)
edits = [{"at": n * len(LINE) + 4, "delete": 7, "insert": "Issuer"} for n in reversed(range(LINES))]
status, reply = call(firm.peer, firm.reviewer, f"{doc}/runs/{firm.edit(doc, *edits)['run']}/passages")
cases.check("the redline", reply.get("error", status), status == 200)
cases.end()
