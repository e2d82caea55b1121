"""An agent turns “Clause 1 prevails over clause 2” round in a Word document. The stored text stays the same: two objects.

So a `whole` search never finds the new words.
With `--control` the numbers are typed, and no references.
"""

# needs: time

import sys
from urllib.parse import quote

from _peers import end, need, ok, token, until
from _word import ADA, Doc, P, bookmark, clause, field, word_file

BOT, OLD, NEW = token("drafter", "agent"), "Clause 1 prevails over clause 2", "Clause 2 prevails over clause 1"
one, two = (n if "--control" in sys.argv else field(f"REF _Ref{n} \\r \\h", n) for n in "12")
cited = clause(bookmark("_Ref1", "Fees are due.", 1)), clause(bookmark("_Ref2", "Tax is extra.", 2))
doc = Doc(word_file(*cited, clause("Clause ", one, " prevails over clause ", two, " always.")))
request = {"task": "priority", "edits": [{"find": OLD, "replace": NEW}]}


def lacks(phrase: str) -> bool:
    found = ok(P, ADA, "/search?q=" + quote(phrase))
    return found["whole"] and not found["docs"]


# Until it is indexed, a document is proposed for every phrase. The docs give that five seconds.
need(not until(lambda: lacks(OLD), 6), "the old words are not found")
ok(P, BOT, doc.path + "/edits", request)["run"]
need(doc.get("/search?q=" + quote(NEW))["total"] == 1, "the document lacks the new words")
is_missed = until(lambda: lacks(NEW), 8) and not until(lambda: not lacks(NEW), 6)
end("a whole search lacks the contract" if is_missed else "")
