"""A quote that names its clause changes another clause, if a lawyer has split the clause since the run's base."""

from _user import Cases, Firm, python_client

retract = python_client()
firm, cases = Firm(), Cases()
client = retract.Client(firm.urls, firm.agent)
TEXT = "1. Term. One year.\n2. Fees. Buyer pays on delivery. Either party may end this on 30 days notice.\n"

for name, opens_first, adds in [
    ("control", False, True),
    ("split", True, False),
    ("split, and the words are in 2 too", True, True),
]:
    path = firm.new(TEXT)
    doc = client.document(path.split("/")[-1])
    run = doc.run("x") if opens_first else None
    firm.type(path, "on delivery.", 1, "\n3. Termination. ")
    if adds:
        firm.type(path, "on delivery", 0, " or within 30 days")
    before = doc.clause("3").text
    try:
        (run or doc.run("x")).replace("30 days", "60 days", clause="Fees")
    except retract.Refused as refusal:
        print(refusal.code)
    cases.check(name, firm.text(path), doc.clause("3").text == before)
cases.end()
