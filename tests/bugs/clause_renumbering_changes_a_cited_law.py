"""`add_clause` still changes the number of a cited law, with no warning: in capitals, in French, or after a few words."""

from _user import Cases, Firm, give_up

TEXT = "".join(f"Article {n} - Title{n}\n\nWords.\n\n" for n in range(1, 5))
firm, cases = Firm(), Cases()


def story(words):
    doc = firm.new(f"{TEXT}Article 5 - Law\n\n{words}\n")
    reply = firm.edit(doc, {"add_clause": {"text": "Audit\n\nWords.", "after": "1"}})
    got = firm.text(doc).splitlines()[-1]
    return (got, reply.get("warnings")), got == words


if not story("Article 2 of the UCC does not apply.")[1]:
    give_up("a plainly cited law changes too")
for words in [
    "UCC ARTICLE 2 DOES NOT APPLY.",
    "Selon l’article 2 du Code civil.",
    "The Bribery Act 2010, in particular sections 2 and 3, applies.",
    "Supplier meets ISO/IEC 27001:2013, clause 4.",
    "Es gilt § 2 UStG.",
]:
    cases.check(words, *story(words))
cases.end()
