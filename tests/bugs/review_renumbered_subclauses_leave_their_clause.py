"""A run renumbers a clause and those under it, such as 1.2.1. A revert of the clause is refused, or leaves their changes."""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
FIRST, LAST = "1.1 Audits are free.\n", "2. Costs\n2.1 Storage is extra.\n"


def fees(number, days):
    return f"{number} Fees\n{number}.1 The Buyer shall pay within {days} days.\n{number}.2 Tax is included.\n"


OLD = f"1. Sale\n{FIRST}{fees('1.2', 'thirty')}{LAST}"
NEW = f"1. Sale\n{fees('1.1', 'sixty')}{LAST}"
QUOTES = [quote(FIRST, ""), quote(fees("1.2", "thirty"), fees("1.1", "sixty"))]

for name, edits in [("whole text", [{"text": NEW}]), ("by quote", QUOTES)]:
    doc = firm.new(OLD)
    run = firm.edit(doc, *edits)["run"]
    status, _ = firm.revert_clause(doc, run, "1.1", lambda text: fees("1.2", "thirty") in text)
    cases.check(f"{name}, {status}", firm.text(doc), fees("1.2", "thirty") in firm.text(doc))
cases.end()
