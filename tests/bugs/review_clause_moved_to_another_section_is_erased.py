"""A whole text moves a sub-clause into another section, renumbers it and changes one word. A revert of that clause erases it."""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
PAY = "The Buyer shall pay the price of the goods within thirty days of the invoice."
SHIP, AUDIT = "The Seller shall ship all goods at its own risk.", "Either party may audit the books once a year."
POST, LAW = "Notices must be sent by registered post.", "Ohio law governs any dispute."


def contract(*sections):
    numbered = lambda n, lines: "".join(f"{n}.{m} {line}\n" for m, line in enumerate(lines, 1))
    return "".join(f"{n}. Part {'AB'[n - 1]}\n" + numbered(n, lines) for n, lines in enumerate(sections, 1))


def trial(name, clause, *sections):
    doc = firm.new(contract([PAY, SHIP, AUDIT], [POST, LAW]))
    run = firm.edit(doc, {"text": contract(*sections)})["run"]
    status, _ = firm.revert(doc, run, clause=clause)
    lines = firm.text(doc).splitlines()
    cases.check(name, (status, [line[:14] for line in lines]), sum("The Buyer" in line for line in lines) == 1)


LATER = PAY.replace("thirty", "sixty")
trial("control: within its section", "1.3", [SHIP, AUDIT, LATER], [POST, LAW])
trial("control: no word changes", "2.3", [SHIP, AUDIT], [POST, LAW, PAY])
trial("into another section", "2.3", [SHIP, AUDIT], [POST, LAW, LATER])
cases.end()
