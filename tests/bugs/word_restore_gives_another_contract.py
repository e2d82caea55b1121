"""`retract rollback` of a Word document restores only its characters: numbers differ, and swapped fields stay swapped."""

import subprocess

from _peers import R, verdict
from _word import ADA, Doc, P, clause, control, field, p, word_file

FILE = word_file(
    clause("Fees"),
    clause("Pay in 30 days.", level=1),
    clause("Liability"),
    clause("The cap is 500 pounds.", level=1),
    clause("Indemnity"),
    clause(field("MERGEFIELD A", "Acme"), " shall indemnify ", field("MERGEFIELD B", "Zenith"), " in full.", level=1),
    p("Signed"),
)


def returns(edit):
    doc = Doc(FILE)
    first = doc.view()
    edit(doc)
    control(doc.view() != first, "the edit changed nothing")
    line = [R, "rollback", doc.made["id"], "original", "--url", P["url"], "--token", ADA]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    print(done.returncode, done.stdout.splitlines()[-1:], repr(doc.view()), doc.export()["warnings"])
    return done.returncode == 1 or doc.view() == first


control(returns(lambda doc: doc.replace("30 days", "45 days")))
got = [
    returns(lambda doc: doc.cut("Liability\nThe cap is 500 pounds.\n")),
    returns(lambda doc: doc.replace("Acme shall indemnify Zenith", "Zenith shall indemnify Acme")),
]
verdict(not all(got))
