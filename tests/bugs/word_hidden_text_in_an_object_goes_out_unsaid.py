"""Our hidden text, or the words of a base that a party never had, go to it before the sender has confirmed that. Hidden text in
a text box, or within a field's words, is not even warned of. In the control the file is that party's own."""

from _peers import verdict
from _word import Doc, control, field, p, r, word_file

WORDS = r("Price list") + r(" (we would take 600)", "<w:vanish/>")
BOX = f"<w:r><w:pict><v:shape><v:textbox><w:txbxContent>{p(WORDS)}</w:txbxContent></v:textbox></v:shape></w:pict></w:r>"


def is_held_back(piece, kind="hidden_text", since=None, **more):
    doc = Doc(word_file(p("Pay in 30 days. ", piece)), **more)
    doc.replace("30", "45")
    status, answer = doc.attempt("/exports", to="Acme", since=since)
    names = [it["name"] for it in doc.get("/versions")["versions"]]
    kinds = [it["kind"] for it in doc.export(to="Acme", since=since, confirm=True)["warnings"]]
    print(status, answer.get("error"), names, kinds)
    return status == 409 and "sent" not in names and kinds == [kind]


THEIRS = {"from": "Acme"}
control(not is_held_back(WORDS, **THEIRS) and not is_held_back("End.", "unsent_base", "original", **THEIRS))
held = [is_held_back(it) for it in (WORDS, BOX, field("MERGEFIELD Title", WORDS))]
verdict(not all([*held, is_held_back(WORDS, **{"from": "Zenith"}), is_held_back("End.", "unsent_base", "original")]))
