"""Hidden text in a text box, or within a field's words, goes out with no `hidden_text` warning. In the control it is in the body."""

from _peers import verdict
from _word import Doc, control, field, holders, p, r, word_file

WORDS = r("Price list") + r(" (we would take 600)", "<w:vanish/>")


def leaks(what, piece):
    export = Doc(word_file(p("Terms. ", piece))).export(to="Acme")
    print(what, holders(export["docx"], "take 600"), [it["kind"] for it in export["warnings"]])
    return bool(holders(export["docx"], "take 600")) and not export["warnings"]


control(not leaks("body", WORDS))
BOX = f"<w:r><w:pict><v:shape><v:textbox><w:txbxContent>{p(WORDS)}</w:txbxContent></v:textbox></v:shape></w:pict></w:r>"
verdict(any([leaks("text box", BOX), leaks("field", field("MERGEFIELD Title", WORDS))]))
