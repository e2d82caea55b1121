"""After `add_clause` or `renumber` in a list that Word numbers, a typed citation names another clause, with no warning.
In the control the numbers are typed."""

from _peers import verdict
from _word import Doc, bookmark, clause, control, field, p, word_file

CITING = "See Section 2, Section 2.2(b), Sections 2.1 to 2.2. It meets Section 2 of the Companies Act."
LINES = [("1.", "Fees"), ("1.1", CITING), ("2.", "Cap"), ("2.1", "It is low."), ("2.2", "It covers:")]
LINES += [("(a)", "loss; and"), ("(b)", "costs."), ("3.", "Law")]
TYPED = word_file(*(p(f"{number} {words}") for number, words in LINES))
AUTOMATIC = word_file(*(clause(words, level=2 if "(" in number else len(number) - 2) for number, words in LINES))


def outcome(docx: str, *edits: object) -> tuple[str, list[str]]:
    doc = Doc(docx)
    said = doc.edit(*edits, renumber=True, base=doc.get()["version"]).get("warnings", [])
    print(found := (doc.view(), [it["message"] for it in said]))
    return found


def added(text: str, **place: str) -> object:
    return {"add_clause": {"text": text, **place}}


control(
    "See Section 3, Section 3.2(b), Sections 3.1 to 3.2. It meets Section 2 of"
    in outcome(TYPED, added("Tax", after="1"))[0]
)
REQUESTS = [
    [added("Tax", after="1")],
    [added("Tax", before="1"), added("Term", after="Fees")],
    [added("Tax", after="3")],
    [added("It is yearly.", after="2.1")],
    [added("fines;", before="2.2(a)")],
    [{"move": {"clause": "3"}, "before": {"clause": "2"}}],
    [{"clause": "2.1", "text": ""}],
]
faults = [outcome(AUTOMATIC, *edits) != outcome(TYPED, *edits) for edits in REQUESTS]
faults.append(not any("2.1 to 2.2" in it or "2.2" in it for it in outcome(AUTOMATIC, *REQUESTS[3])[1]))

doc = Doc(
    word_file(
        clause("Fees. See Section 2 and Section ", field(r"REF _Ref1 \r", "2"), "."), clause(bookmark("_Ref1", "Cap"))
    )
)
doc.edit(added("Tax", after="1"))
verdict(any(faults) or "Section 3 and Section 3." not in doc.view() or bool(doc.export()["warnings"]))
