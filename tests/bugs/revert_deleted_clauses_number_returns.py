"""An agent adds a clause, so later ones are renumbered. A lawyer deletes one of those. The revert of the agent brings
back the deleted clause's bare number, in front of the next clause, which then drops out of the outline."""

from _engine import differs
from _lines import Text, listed
from _peers import need, verdict

CLAUSES = [
    "The Buyer pays within 30 days.",
    "Notices are in writing.",
    "Late sums bear interest.",
    "English law applies.",
]


def wrong(form):
    lines = [f"{form.format(n + 1)} {words}\n\n" for n, words in enumerate(CLAUSES)]
    doc = Text("# Terms\n\n" + "".join(lines))
    want = doc.text().replace(lines[2], "")
    first = form.format(1).rstrip(".")
    run = doc.by_agent({"add_clause": {"text": "The Buyer may audit the Supplier.", "after": first}})
    start, end = doc.line("Late sums")
    doc.edit("lawyer", start, end - start + 2, "")
    report = listed(doc.revert(run=run))
    outline = [one["name"] for one in doc.get("/outline")["clauses"]]
    return differs(f"numbers such as {form.format(1)}, report {report}, outline {outline}", doc.text(), want)


need(not wrong("1.{}"), "the control, with numbers that have no full stop")
verdict(wrong("{}."))
