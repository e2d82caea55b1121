"""A view reads a struck-through 30 before 60 as 3060, a raised 6 after 10 as 106, and prints a deleted note. Or an edit that
repeats a view's signs writes them, or gives its words the format on their other side."""

from _peers import verdict
from _word import Doc, clause, note, notes, p, r, section, word_file

RAISED, LOWERED = (f'<w:vertAlign w:val="{it}script"/>' for it in ("super", "sub"))
FILE = word_file(
    clause("Pay 10", r("6", RAISED), " in ", r("30", "<w:strike/>"), "60 days.", note(1)),
    clause("Ship CO", r("2", '<w:rStyle w:val="Low"/><w:b/>'), " by the 1", r("st", RAISED), ", in 30 lots."),
    section("footer1"),
    footnotes=notes("Save for fraud."),
    footer1=p("Draft"),
    styles=f'<w:style w:type="character" w:styleId="Low"><w:rPr>{LOWERED}</w:rPr></w:style>',
)
VIEW = "1. Pay 10<sup>6</sup> in ~~30~~60 days.\n2. Ship CO<sub>2</sub> by the 1st, in 30 lots.\n\nDraft\n"
PAY = VIEW.splitlines()[0]


def changed(text: str) -> str:
    return text.replace(">6<", ">7<").replace("~60", "~90")


faults = []
for make in (
    lambda doc: [{"text": changed(doc.view())}],
    lambda doc: [{"text": changed(doc.view("markdown"))}],
    lambda doc: [{"clause": "1", "text": changed(PAY)}],
    lambda doc: [{"find": it, "replace": changed(it)} for it in ("10<sup>6</sup>", "~~30~~60")],
    lambda doc: [{"find": it, "replace": changed(it)} for it in ("<sup>6</sup>", "in ~~30~~60 days")],
):
    doc = Doc(FILE)
    doc.cut("\ufffc")
    faults += [doc.view() != VIEW, PAY not in doc.view("markdown")]
    doc.edit(*make(doc), base=doc.get()["version"])
    print(repr(doc.view()), repr(doc.text()))
    faults += [doc.view() != changed(VIEW), "Pay 107 in 3090 days" not in doc.text(), "fraud" not in doc.text()]
doc.replace("~~30~~", "")
verdict(any(faults) or doc.view() != changed(VIEW).replace("~~30~~", ""))
