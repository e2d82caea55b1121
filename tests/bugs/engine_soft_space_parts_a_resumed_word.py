"""Two people side by side each erase a space at once. A space that nobody typed then parts a word for good."""

from _peers import ok, token
from _user import Cases, Firm

firm, cases = Firm(), Cases()
who = {"Ana": firm.lawyer, "Ben": token("Ben")}


def trial(name, first, rest, races):
    doc = firm.new("Pay \n")
    runs = {name: firm.run(doc, tok) for name, tok in who.items()}

    def key(name, at, delete, insert, base=None):
        edit = {"at": at, "delete": delete, "insert": insert}
        return firm.edit(doc, edit, who=who[name], run=runs[name], base=base)["version"]

    key("Ben", 4, 0, "old ")
    seen = key("Ana", 8, 0, first + " ")
    key("Ana", 8 + len(first), 1, rest, seen)  # She erases her stray space, and ends her word.
    key("Ben", 7, 1, "", seen if races else None)  # He erases his space,
    key("Ben", 7, 0, "er ")  # and ends his word, with her keys on his screen.
    text, marks = firm.text(doc), ok(firm.peer, firm.reviewer, doc + "/places")["check"]
    cases.check(name, (text, [mark["why"] for mark in marks]), text == f"Pay older {first}{rest}\n" or bool(marks))


trial("control, no race", "fe", "es", False)
trial("a word", "fe", "es", True)
trial("a number", "30", "00", True)
cases.end()
