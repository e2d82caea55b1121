"""A rewrite with only a body keeps a first sentence of two words, or of up to four among titles in lower case."""

from _user import Cases, Firm, clause

firm, cases = Firm(), Cases()
for others, sentence in (("1. Fees. Pay now.", "Buyer pays."), ("1. Late fees. Pay now.", "Risk passes on delivery.")):
    doc = firm.new(f"{others}\n\n2. {sentence} It may wait.\n")
    status, _ = firm.attempt(doc, clause("2", "The Seller bears all costs."))
    cases.check(sentence, firm.text(doc), status == 409 or sentence not in firm.text(doc))
cases.end()
