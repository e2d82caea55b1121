"""A writer copies a unit as the view spells it, `m<sup>2</sup>`, into new words. The tags are written and go to the party, and the
view shows them just like raised digits. In the control the unit is only repeated in its own place."""

from _peers import verdict
from _word import Doc, clause, control, lines, r, word_file

FILE = word_file(
    clause("The office has 500 m", r("2", '<w:vertAlign w:val="superscript"/>'), " in all."), clause("Law")
)


def has_tags(make) -> bool:
    doc = Doc(FILE)
    unit = doc.view().split("500 ")[1].split()[0]
    said = doc.edit(make(doc.view(), unit), base=doc.get()["version"])
    print(sent := lines(doc.send()), said.get("warnings"))
    return any("<sup>" in it for it in sent)


control(not has_tags(lambda view, unit: {"text": view.replace("500", "600")}))
EDITS = [
    lambda view, unit: {"text": view.replace("in all", f"in all, and 20 {unit} of parking")},
    lambda view, unit: {"add_clause": {"text": f"Parking is 20 {unit}.", "after": "1"}},
]
verdict(any(has_tags(it) for it in EDITS))
