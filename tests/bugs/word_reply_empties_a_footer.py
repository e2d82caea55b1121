"""Two sections have a footer each. The other side gives both the same new words, or makes one like the other. The import deletes
all the words of one, as a silent edit of theirs. In the control the footers differ afterwards."""

from _peers import verdict
from _word import Doc, altered, control, deleted, inserted, lines, p, r, section, told, word_file


def is_right(first, second, new):
    body = p("Terms."), p(props=section("footer1")), p("Schedule."), section("footer2")
    doc = Doc(word_file(*body, footer1=p(first), footer2=p(second)))
    theirs = altered(doc.send(), (r(first), deleted(first) + inserted(new)))
    answer, ours = told(doc.take(theirs)), doc.export()["docx"]
    wanted, got = ([lines(file, f"word/footer{n}.xml") for n in (1, 2)] for file in (theirs, ours))
    print(f"theirs {wanted}, ours {got}, {answer}")
    return got == wanted or bool(answer["not_applied"]) and [""] not in got


control(is_right("Draft 1", "Draft 2", "Draft 3"))
verdict(not all([is_right("Draft", "Draft", "Execution version"), is_right("Draft 1", "Draft 2", "Draft 2")]))
