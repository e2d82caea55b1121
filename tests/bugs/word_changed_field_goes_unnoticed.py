"""The other side changes the price that a field shows: silently, or by a tracked deletion of the field and insertion of another.
The import reports nothing, and the old price stays. In the control the field is a form's."""

from _peers import verdict
from _word import Doc, altered, control, deleted, field, inserted, p, told, word_file


def is_reported(code, tracked):
    old = field(code, "$10,000")
    new = deleted(old) + inserted(field(code, "$90,000")) if tracked else field(code, "$90,000 plus all costs")
    doc = Doc(word_file(p("The price is ", old, " a year.")))
    answer = told(doc.take(altered(doc.send(), (old, new))))
    print(code, "tracked" if tracked else "silent", answer, repr(doc.view()))
    return any(answer.values())


control(is_reported("FORMTEXT", False) and is_reported("FORMTEXT", True))
verdict(
    not all(
        is_reported(code, tracked) for code in ("MERGEFIELD Price", "DOCPROPERTY Price") for tracked in (False, True)
    )
)
