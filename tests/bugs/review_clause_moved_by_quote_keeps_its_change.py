"""A run changes a clause and moves it to another section by quote. A revert of its old section leaves the change in it."""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
PAY = "1.2 The Buyer shall pay legal fees within thirty days."
OLD = f"1. Sale\n1.1 Audits are free.\n{PAY}\n2. Costs\n2.1 Storage is extra.\n2.2 Ohio law applies.\n"
CHANGES = {
    "a word": PAY.replace("thirty", "sixty"),
    "the last word": PAY.replace("days.", "weeks;"),
    "a word and the number": PAY.replace("thirty", "sixty").replace("1.2", "2.3"),
    "a new paragraph": PAY + "\nIt needs a written demand.",
}


def move(words):
    return {"move": {"find": words}, "after": {"find": "law applies."}}


for name, changed in CHANGES.items():
    for order, edits in [("before", [quote(PAY, changed), move(changed)]), ("after", [move(PAY), quote(PAY, changed)])]:
        doc = firm.new(OLD)
        run = firm.edit(doc, quote("Ohio", "Utah"))["run"]
        for edit in edits:
            firm.edit(doc, edit, run=run)
        status, _ = firm.revert_clause(doc, run, "1", OLD.replace("Ohio", "Utah"))
        is_right = firm.text(doc) == OLD.replace("Ohio", "Utah")
        cases.check(f"{name}, {order} the move, {status}", firm.text(doc), is_right)
cases.end()
