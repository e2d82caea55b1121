"""In an excerpt whose only item is `(c)`, that item's sub-clauses are `not_found`, with or without a page break."""

from _peers import call
from _user import Cases, Firm

firm, cases = Firm(), Cases()
for name, line in [("control", ""), ("page break", "<PAGE>\n\n")]:
    doc = firm.new(f"4.1 Duties.\n\n(c) Insure for:\n\n(i) fire;\n\n{line}(ii) theft.\n")
    status, reply = call(firm.peer, firm.agent, doc + "/clauses/4.1(c)(ii)")
    cases.check(name, (status, reply.get("text")), "(ii) theft." in reply.get("text", ""))
cases.end()
