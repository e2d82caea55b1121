"""An agent turns “Clause 1 prevails over clause 2” round in a Word document. The stored text stays the same: two objects.

So the task repeats the change after a person has taken it back.
With `--control` the numbers are typed, and no references.
"""

import sys

from _peers import call, end, need, ok, token
from _word import Doc, P, bookmark, clause, field, word_file

BOT, OLD, NEW = token("drafter", "agent"), "Clause 1 prevails over clause 2", "Clause 2 prevails over clause 1"
one, two = (n if "--control" in sys.argv else field(f"REF _Ref{n} \\r \\h", n) for n in "12")
cited = clause(bookmark("_Ref1", "Fees are due.", 1)), clause(bookmark("_Ref2", "Tax is extra.", 2))
doc = Doc(word_file(*cited, clause("Clause ", one, " prevails over clause ", two, " always.")))
request = {"task": "priority", "edits": [{"find": OLD, "replace": NEW}]}
run = ok(P, BOT, doc.path + "/edits", request)["run"]
need(NEW in doc.view(), "the edit failed")
doc.post("/reverts", run=run)
need(OLD in doc.view(), "the revert failed")
call(P, BOT, doc.path + "/edits", request)
end("the task repeats what was taken back" if NEW in doc.view() else "")
