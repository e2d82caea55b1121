"""A symbol is read without its font. Micrograms read as milligrams, an empty box as "at most", and a ticked box, "<", ">" and
"%" as bullets. So a reply that tracks "<" to ">" is reported as no change. The control has symbols that are in the table."""

from _peers import verdict
from _word import Doc, altered, control, deleted, inserted, p, symbol, told, word_file


def is_read(font, code, right):
    doc = Doc(word_file(p("5 ", symbol(font, code), "g")))
    shown = doc.view()[2:-2]
    print(f"{font} {code} is {right[0]}, and reads {shown}")
    return bool(shown) and shown in right or bool(doc.made["warnings"])


def is_reported(old, new):
    old, new = symbol("Symbol", old), symbol("Symbol", new)
    doc = Doc(word_file(p("A bonus is due if sales are ", old, " 5 million.")))
    answer = told(doc.take(altered(doc.send(), (old, deleted(old) + inserted(new)))))
    print("tracked change:", answer)
    return any(answer.values())


control(is_read("Symbol", "F0B3", "≥") and is_reported("F0A3", "F0B3"))
SIGNS = [("F06D", "μµ"), ("006D", "μµ"), ("F03C", "<"), ("F03E", ">"), ("F025", "%"), ("F072", "ρ")]
seen = [is_read("Symbol", *it) for it in SIGNS] + [
    is_read("Wingdings 2", "F052", "☑🗹✓"),
    is_read("Wingdings 2", "F0A3", "☐□⬜🞎"),
]
verdict(not all([*seen, is_reported("F03C", "F03E")]))
