"""An agent moves a clause, and Lee adds a last sub-clause to it. The revert of the move takes the clause back, and leaves
the sub-clause under another clause, with an empty report. One list only. In the control Lee adds it in the middle."""

from _lists import BOT, LEE, edit, move, part
from _peers import verdict
from _word import Doc, control, word_file


def story(after):
    doc = Doc(
        word_file(
            *part(1, "Scope.", "goods are new.", "Fees.", "Support.", "help is prompt;", "help is free.", "Staff.")
        )
    )
    run = edit(doc, BOT, move("Support", "Fees"))
    edit(doc, LEE, {"add_clause": {"text": "help is kind.", "after": after}})
    reply = doc.post("/reverts", run=run)
    print(repr(doc.view()), reply["kept"], reply["check"])
    return doc.text().index("kind") < doc.text().index("Support")


control(not story("help is prompt"))
verdict(story("help is free"))
