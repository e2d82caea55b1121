"""The comparison of a whole text matches words across clauses, so taking back one clause also changes others."""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
HEAD, TAIL = "1. We host the service.\n2. Invoices fall due monthly.\n", "5. Ohio law applies.\n"
OLD = "3. Third Party Platforms are not part of the Cloud Service.\n"
ADDED, NEXT = "Neither is liable at its own expense.\n", "4. The indemnified party may take part at its own expense.\n"
doc = firm.new(HEAD + OLD + NEXT + TAIL)
status, _ = firm.revert_clause(doc, firm.edit(doc, {"text": HEAD + OLD + ADDED + TAIL})["run"], "3", HEAD + OLD + TAIL)
cases.check(f"clause 3, {status}", firm.text(doc), firm.text(doc) == HEAD + OLD + TAIL)
cases.end()
