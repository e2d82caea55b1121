"""A Markdown view is sent back without one row. If the next row takes a word or the value of the lost one, it is split over two rows.
If as many paragraphs are added below the table as the row had cells, they become a row. Both get 200."""

from _peers import verdict
from _word import Doc, control, p, row, table, word_file

ROWS = row("Item", "Fee"), row("Setup", "100"), row("Help desk", "200"), row("Travel costs", "Nil")


def wrong(old, new):
    doc = Doc(word_file(p("Terms."), table(*ROWS), p("End.")))
    read = doc.get("?view=markdown")
    text = read["text"].replace("| Setup | 100 |\n", "").replace(old, new)
    doc.edit({"text": text}, base=read["version"])
    print(repr(doc.view("markdown")))
    return doc.view("markdown") != text


control(not wrong("200", "300"))
cases = [("200", "100"), ("Help desk", "Setup and help"), ("End.", "Ink is free.\n\nSo is post.\n\nEnd.")]
verdict(sum(wrong(*it) for it in cases))
