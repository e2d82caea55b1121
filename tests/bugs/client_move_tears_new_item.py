"""A move by clause at a run's base takes along, or cuts off, what a lawyer has since added to the clause above."""

from _user import Cases, Firm, python_client

retract = python_client()
firm, cases = Firm(), Cases()
client = retract.Client(firm.urls, firm.agent)
SPACED = "1. Fees. Pay monthly.\n\n2. Liability. Supplier is liable for:\n(a) delay;\n\n3. Law. Ohio.\n"
TIGHT = SPACED.replace("\n\n", "\n")


def moved(text, after, typed, what, place, opens_first):
    path = firm.new(text)
    doc = client.document(path.split("/")[-1])
    run = doc.run("x") if opens_first else None
    firm.type(path, after, 0, typed)
    try:
        (run or doc.run("x")).move(what, **place)
    except retract.Refused:
        return None
    return firm.text(path), doc.clause("Liability").text


def trial(name, *case):
    """The right result is that of a run which is opened after the lawyer's edit."""
    got, wanted = moved(*case, True), moved(*case, False)
    cases.check(name, got and got[0], got is None or got[1] == wanted[1])


trial("control: Enter at the end of (a)", SPACED, "delay;", "\n(b) defects.", "3", {"before": "1"})
trial("typed on the blank line below (a)", SPACED, "delay;\n", "(b) defects.\n", "3", {"before": "1"})
trial("a paragraph typed just above 3", SPACED, "delay;\n\n", "That is capped.\n\n", "1", {"before": "3"})
trial("a line typed just above 3", TIGHT, "delay;\n", "(b) defects.\n", "1", {"before": "3"})
trial("Enter at the end of (a), no blank lines", TIGHT, "delay;", "\n(b) defects.", "3", {"before": "1"})
trial("on the blank line, and 1 moves before 3", SPACED, "delay;\n", "(b) defects.\n", "1", {"before": "3"})
cases.end()
