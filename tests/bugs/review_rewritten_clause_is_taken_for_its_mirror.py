"""A run rewrites most of a clause in place and adds one like its old wording elsewhere. A revert of the first is refused,
or only removes it if it now begins with a small letter.
"""

from _user import Cases, Firm, give_up

firm, cases = Firm(), Cases()
SALE, REST = "1. Sale\n1.1 Audits are free.\n", "1.3 Fees are net.\n2. Abroad\n2.1 Notices go by post.\n"
OLD, MIRROR = f"{SALE}1.2 Ohio law applies.\n{REST}", "2.2 Ohio tax applies.\n"

for words in ["Utah law governs.", "state law governs;"]:
    doc = firm.new(OLD)
    run = firm.edit(doc, {"text": f"{SALE}1.2 {words}\n{REST}{MIRROR}"})["run"]
    status, _ = firm.revert_clause(doc, run, "1.2", OLD + MIRROR)
    cases.check(f"{words} {status}", firm.text(doc), firm.text(doc) == OLD + MIRROR)
    firm.revert(doc, run)
    firm.text(doc) == OLD or give_up("a revert of the run is wrong too")
cases.end()
