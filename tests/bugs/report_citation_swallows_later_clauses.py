"""A paragraph that begins by citing a section and its title is read as a clause. Its own clause is then empty, and all later clauses become its items."""

from _peers import call, ok
from _user import Cases, Firm, clause

firm, cases = Firm(), Cases()
form = (
    "1. Service\n\nThe Seller ships.\n\n2. Refunds\n\nThe Seller refunds faulty goods.\n\n3. Taxes\n\nThey are extra.\n\n4. Survival\n\n"
    "{}Section 2. “Refunds” and Section 3. “Taxes” outlive this Agreement by a year.\n\n5. Disputes\n\nThe parties talk first.\n\n6. Law\n\nOhio law governs.\n"
)
for name, text in [("control", form.format("Both ")), ("cited first", form.format(""))]:
    doc = firm.new(text)
    names = [entry["name"] for entry in ok(firm.peer, firm.agent, doc + "/outline")["clauses"]]
    cases.check(name + ", outline", names, names == list("123456"))
    status, reply = call(firm.peer, firm.agent, doc + "/clauses/4")
    cases.check(name + ", clause 4", reply.get("text"), "by a year" in reply.get("text", ""))
    status, _ = firm.attempt(doc, clause("4", "4. Survival\n\nNothing outlives this Agreement."))
    now = firm.text(doc)
    cases.check(name + ", rewritten", (status, now[now.index("4. Survival") :]), now == text or "by a year" not in now)
cases.end()
