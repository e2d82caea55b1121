"""A run moves a clause to another section by quote and adds a sub-clause. A revert of its old section puts back both."""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
PAY = "1.2 The Buyer shall pay legal fees within thirty days."
OLD = f"1. Sale\n1.1 Audits are free.\n{PAY}\n2. Costs\n2.1 Storage is extra.\n2.2 Ohio law applies.\n3. End\n"


def move(words):
    return {"move": {"find": "\n" + words}, "after": {"find": "law applies."}}


for label in ["1.2.1", "(a)"]:
    changed = f"{PAY}\n{label} It needs a written demand."
    for order, edits in [("before", [quote(PAY, changed), move(changed)]), ("after", [move(PAY), quote(PAY, changed)])]:
        doc = firm.new(OLD)
        run = firm.edit(doc, quote("Ohio", "Utah"))["run"]
        for edit in edits:
            firm.edit(doc, edit, run=run)
        status, _ = firm.revert_clause(doc, run, "1", OLD.replace("Ohio", "Utah"))
        is_right = firm.text(doc) == OLD.replace("Ohio", "Utah")
        cases.check(f"{label}, {order} the move, {status}", firm.text(doc), is_right)
cases.end()
