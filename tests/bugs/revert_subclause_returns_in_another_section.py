"""In a Word document an agent deletes a section's last sub-clause. A lawyer moves that section. The revert of the agent
brings the sub-clause back in another section, and reports nothing."""

from _engine import differs
from _lines import Word, listed, para
from _peers import need, verdict

FEES = ["Fees", "The Buyer pays within 30 days."]
LIABILITY = ["Liability", "The Supplier is not liable for indirect loss.", "This section does not apply to fraud."]
LAW = ["Law", "English law applies."]
NOTICES = ["Notices", "Notices are in writing."]


def body(*sections):
    return "".join(para(words, min(n, 1)) for section in sections for n, words in enumerate(section))


def wrong(clause):
    want = Word(body(FEES, LAW, LIABILITY, NOTICES)).get("?view=numbered")["text"]
    doc = Word(body(FEES, LIABILITY, LAW, NOTICES))
    run = doc.by_agent({"clause": clause, "text": ""})
    doc.post("lawyer", "/edits", {"edits": [{"move": {"clause": "2"}, "after": {"clause": "3"}}]})
    report = listed(doc.revert(run=run))
    return differs(f"{clause} deleted, report {report}", doc.get("?view=numbered")["text"], want) and not report


need(not wrong("2.1"), "the control, where the agent deletes the first sub-clause")
verdict(wrong("2.2"))
