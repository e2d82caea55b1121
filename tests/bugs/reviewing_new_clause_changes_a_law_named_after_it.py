"""`add_clause` renumbers a citation of a law whose name comes after the number, and gives no warning."""

from _known import cluster, give_up, text
from _peers import new, ok, token, verdict

peer, ada = cluster()[0], token("ada")


def changes(sentence):
    doc, _ = new(peer, ada, f"1. Scope. All.\n\n2. Fees. Pay.\n\n3. Term. A year.\n\n4. Law. {sentence}")
    reply = ok(peer, ada, doc + "/edits", {"edits": [{"add_clause": {"text": "Audit. Yearly.", "after": "1"}}]})
    print(text(peer, doc).split("Law. ")[1], reply.get("warnings", []))
    return sentence not in text(peer, doc)


if changes("See section 3 Companies Act 2006.") or not changes("See Section 3."):
    give_up("the controls failed")
LAWS = [
    "See section 3 Sale of Goods Act 1979.",
    "See section 3 Contracts (Rights of Third Parties) Act 1999.",
    "See section 3, Companies Act 2006.",
    "See Article 3, GDPR.",
    "See Article 3 (GDPR).",
    "See § 3 Abs. 1 BGB.",
    "See Section 3 et seq. of the Act.",
    "See Section 3, as amended, of the Lease.",
    "See Sections 2 and 3, respectively, of the Lease.",
]
verdict(sum(map(changes, LAWS)))
