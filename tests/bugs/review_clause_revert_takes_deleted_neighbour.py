"""A whole text rewrites one clause and deletes the next. Taking back either of the two also takes back the other."""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
HEAD, TAIL = "## 1. Scope\nWe host it.\n## 2. Fees\n", "## 4. Law\nOhio law applies.\n"
OLD, NEW, NEXT = (
    "Invoices fall due monthly.\n",
    "Customer pays nothing at all.\n",
    "## 3. Warranty\nIt works as described.\n",
)
for name, wanted in [("2", OLD), ("3", NEW + NEXT)]:
    doc = firm.new(HEAD + OLD + NEXT + TAIL)
    status, _ = firm.revert_clause(doc, firm.edit(doc, {"text": HEAD + NEW + TAIL})["run"], name, HEAD + wanted + TAIL)
    cases.check(f"clause {name}, {status}", firm.text(doc), firm.text(doc) == HEAD + wanted + TAIL)

FIRST = "1. Either party may update its address with notice to the other.\n"
LAST = "5. Provider may also send operational notices through the Cloud Service.\n"
old = [
    (
        "2. Information using at least the same precautions recipient uses for its own similar information and no less than a"
        " reasonable standard of care.\n"
    ),
    (
        "3. If no Subscription Term is in effect, either party may terminate this Agreement for any or no reason with notice to"
        " the other party.\n"
    ),
    "4. Fees and expenses are exclusive of Taxes.\n",
]
new = [
    "2. Cloud Service, Support or Professional Services, Provider may use the feedback without restriction or obligation.\n",
    "4. Customer will comply with the Documentation in using the Cloud Service.\n",
]
doc = firm.new("".join([FIRST, *old, LAST]))
status, _ = firm.revert(doc, firm.edit(doc, {"text": "".join([FIRST, *new, LAST])})["run"], clause="2")
wanted = FIRST + (new[0] if status == 409 else old[0]) + new[1] + LAST
cases.check(f"the next clause stays, {status}", firm.text(doc), firm.text(doc) == wanted)
cases.end()
