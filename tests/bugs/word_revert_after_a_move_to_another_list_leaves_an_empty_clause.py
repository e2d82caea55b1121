"""Lee adds a sub-clause. An agent moves its clause into another automatic list. The revert of the addition leaves an empty
numbered paragraph, so every later number is one too high. In the control the clause moves within its list."""

from _lists import BOT, LEE, LISTS, edit, move, part
from _peers import verdict
from _word import Doc, control, p, word_file


def story(target):
    schedule = part(2, "Rates.", "Support.", "help is prompt;", "help is free.", "Staff.")
    doc = Doc(word_file(*part(1, "Scope.", "goods are new.", "Fees."), p("SCHEDULE 1"), *schedule, numbering=LISTS))
    run = edit(doc, LEE, {"add_clause": {"text": "help is kind;", "after": "help is prompt"}})
    edit(doc, BOT, move("Support", target))
    reply = doc.post("/reverts", run=run)
    print(repr(doc.view()), [it["kind"] for it in reply["kept"]], reply["check"])
    return "\n\n" in doc.text()


control(not story("Rates"))
verdict(story("Fees"))
