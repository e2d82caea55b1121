"""A whole text puts clause 2 after clause 4 and changes it. A revert of clause 4, which did not change, erases clause 2."""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
WORDS = [
    "Buyer pays the price",
    "Seller ships all goods",
    "Audits take place",
    "Notices arrive by post",
    "Repairs are finished",
]
L = [f"{n}. **Part {chr(64 + n)}**. {words} within {n * 7} days.\n" for n, words in enumerate(WORDS, 1)]
for name in "2", "4":  # The first is the control.
    doc = firm.new("".join(L))
    run = firm.edit(doc, {"text": L[0] + L[2] + L[3] + L[1].replace("14", "99") + L[4]})["run"]
    status, _ = firm.revert(doc, run, clause=name)
    cases.check(f"clause {name}", (status, firm.text(doc)), firm.text(doc).count("Seller ships") == 1)
cases.end()
