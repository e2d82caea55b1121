"""A rewrite that drops (b) and rewords 1.2 makes that clause (b), and renumbers those below."""

from _peers import verdict
from _word import Doc, clause, control, word_file

LINES = [
    ("Start here.", 0),
    ("Days within nil nil", 2),
    ("Nil within the days pay goods law.", 2),
    ("Shall buyer shall deliver goods", 1),
    ("All law term shall law:", 1),
    ("Any shall pay notice;", 1),
    ("End here.", 0),
]


def is_as_written(dropped):
    doc = Doc(word_file(*(clause(words, level=level) for words, level in LINES)))
    new = doc.view().replace(dropped, "").replace(LINES[3][0], "Within days fees;").replace(LINES[5][0], "Any all;")
    doc.edit({"text": new}, base=doc.get()["version"])
    print(doc.view().splitlines())
    return doc.view() == new


control(is_as_written(""))
verdict(not is_as_written(f"(b) {LINES[2][0]}\n"))
