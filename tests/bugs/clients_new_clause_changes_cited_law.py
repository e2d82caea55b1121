"""`add_clause` renumbers a citation of a law or of another contract as if it named a clause here, and gives no warning."""

from _peers import give_up
from _user import Cases, Firm, Mcp

TITLES = ["Scope", "Fees", "Term", "Data", "Support", "Warranty", "Indemnity", "Liability", "Usage", "Notices"]
firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)


def after_new_clause(sentence):
    """The last clause's sentence once a clause has been added above it, and the reply's warnings."""
    clauses = [f"{n}. {title}. The parties agree on it.\n\n" for n, title in enumerate(TITLES, 1)]
    doc = firm.new("".join(clauses) + f"11. Definitions. {sentence}\n")
    reply = mcp.tool("add_clause", doc, run=mcp.run(doc), text="Audit. Each party may audit.", after="1")
    return firm.text(doc).split("Definitions. ")[1].strip(), reply.get("warnings")


own, law = "See Section 9 (Usage).", "See Article 9(1) of Regulation 2016/679."
if after_new_clause(own)[0] != own.replace("9", "10") or after_new_clause(law)[0] != law:
    give_up("the controls fail")

for sentence in [
    "Sensitive data is as in Regulation 2016/679, Article 9(1) or any later law.",
    "Sensitive data is as in the GDPR (Article 9).",
    "Terms are as in the Data Protection Act 2018, section 3.",
    "Each party keeps procedures under Bribery Act 2010 section 7.",
    "The fees are those in the Master Agreement, Section 4.",
    "The fees are those in Section 4 in the Master Agreement.",
]:
    got = after_new_clause(sentence)
    cases.check(sentence, got, got[0] == sentence)
cases.end()
