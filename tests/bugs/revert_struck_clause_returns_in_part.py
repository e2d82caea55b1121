"""An agent deletes a clause's last sentence. A lawyer then deletes the whole clause. The revert of the agent brings that
sentence back in front of the next clause, on its line, and reports nothing."""

from _lines import Text, listed
from _peers import need, verdict

FIRST, LAST = "Company may terminate on thirty days' notice.", "Contractor must keep working during that period."
NEXT = "4.2 The parties may terminate by mutual consent."
TEXT = f"## 4. Termination\n\n4.1 {FIRST} {LAST}\n\n{NEXT}\n"


def wrong(sentence):
    doc = Text(TEXT)
    run = doc.by_agent({"find": sentence, "replace": ""})
    start, end = doc.line("4.1")
    doc.edit("lawyer", start, end - start + 2, "")
    report, text = listed(doc.revert(run=run)), doc.text()
    outline = [one["name"] for one in doc.get("/outline")["clauses"]]
    print(f"the agent deleted {sentence!r}\n  text {text!r}\n  report {report}, outline {outline}")
    # The sentence may stay away or return on a line of its own, if that is reported.
    return NEXT not in text.split("\n") or not report


need(not wrong(FIRST), "the control, where the agent deletes the first sentence")
verdict(wrong(LAST))
