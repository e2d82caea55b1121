"""A clause of a Word file that moves beside a clause of another list still counts in its old list. It shows a number out
of sequence, and if it moves up, every clause of its old list gets another number. `renumber` neither helps nor warns."""

from _lists import LISTS, part
from _peers import verdict
from _word import Doc, control, p, settled, word_file


def moved(what, **where):
    terms = part(1, "Scope. See Section 2.", "goods are sound;", "goods are new.", "Fees.")
    schedule = part(2, "Support.", "help is prompt;", "help is free.", "Staff.")
    doc = Doc(word_file(*terms, p("SCHEDULE 1"), *schedule, numbering=LISTS))
    before, move = doc.view(), {"move": {"clause": what}, **{side: {"clause": it} for side, it in where.items()}}
    reply = doc.post("/edits", edits=[move], renumber=True)
    print(repr(view := doc.view()), reply.get("warnings"))
    redline = doc.export(since="original")["docx"]
    views = [Doc(settled(redline, accept)).view() for accept in (True, False)]
    doc.post("/reverts", run=reply["run"])
    return view if views == [view, before] and doc.view() == before else print(views, repr(doc.view())) or ""


control("1.1 help is free.\n1.2 help is prompt;" in moved("SCHEDULE 1 > 1.2", before="SCHEDULE 1 > 1.1"))
CASES = [
    (moved("SCHEDULE 1 > 1.2", after="Scope > 1.2"), "new.\n1.3 help is free.\n2. Fees.\nSCHEDULE 1\n1. Support.\n"),
    (
        moved("Support", before="Fees"),
        "2. Support.\n2.1 help is prompt;\n2.2 help is free.\n3. Fees.\nSCHEDULE 1\n1. Staff.",
    ),
    (moved("Support", before="Fees"), "See Section 3."),
    (moved("Scope > 1.1", after="SCHEDULE 1 > 1.2"), "1.2 help is free.\n1.3 goods are sound;\n2. Staff."),
]
verdict(any(wanted not in view for view, wanted in CASES))
