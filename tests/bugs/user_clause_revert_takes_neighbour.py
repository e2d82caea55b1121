"""Taking back one clause of a run also takes back the clause next to it, with no mark."""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
TEXT = "1. Fees. Pay within 30 days.\n\n2. Audit. The Buyer may inspect the books.\n\n3. Law. Ohio law applies.\n"
two_new = [quote("applies.", "applies.\n\n4. Tax. The Buyer pays all tax.\n\n5. Term. One year.")]
cut_and_add = [
    quote("2. Audit. The Buyer may inspect the books.\n\n", ""),
    quote("30 days.", "30 days.\n\nLate sums bear interest."),
]
for name, edits, which, present, absent in [
    ("control", [quote("30", "60"), quote("Ohio", "Utah")], "1", ["30 days", "Utah"], []),
    ("two new clauses, the second taken back", two_new, "5", ["4. Tax"], ["5. Term"]),
    (
        "two deleted clauses, the second taken back",
        [{"text": "1. Fees. Pay within 30 days.\n"}],
        "3",
        ["3. Law"],
        ["2. Audit"],
    ),
    ("clause 2 deleted and a paragraph added to 1; 1 taken back", cut_and_add, "1", [], ["2. Audit", "Late sums"]),
    ("the same; 2 taken back", cut_and_add, "2", ["2. Audit", "Late sums"], []),
]:
    doc = firm.new(TEXT)
    run = firm.run(doc)
    for edit in edits:
        firm.edit(doc, edit, run=run)
    seen = firm.revert(doc, run, clause=which, dry_run=True)[1]
    status, reply = firm.revert(doc, run, clause=which, previewed=seen["version"])
    now = firm.text(doc)
    cases.check(
        name, (status, now), status == 200 and all(it in now for it in present) and not any(it in now for it in absent)
    )
cases.end()
