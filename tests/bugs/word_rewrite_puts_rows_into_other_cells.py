"""A Markdown view is sent back with two rows swapped, of which one has a cell of two paragraphs. Values land in other columns and rows.
A row that it adds lands in the last cell of the row above. Both get 200."""

from _peers import verdict
from _word import Doc, cell, control, p, row, table, word_file


def wrong(label, change):
    rows = [row("Term", "Value"), row("Law", "The laws of England"), row(label, "London"), row("Cap", "500")]
    doc = Doc(word_file(p("Terms follow."), table(*rows), p("The end.")))
    read = doc.get("?view=markdown")
    text = "\n".join(change(read["text"].split("\n")))
    status, reply = doc.attempt("/edits", edits=[{"text": text}], base=read["version"])
    print(status, {key: reply.get(key) for key in ("adjusted", "warnings")}, doc.view("markdown").splitlines()[4:-2])
    return status < 300 and doc.view("markdown") != text


swap = lambda it: [*it[:4], it[5], it[4], *it[6:]]
control(not wrong("Courts", swap))
add = lambda it: [*it[:5], "| Fee | 100 |", *it[5:]]
verdict(any([wrong(cell(p("Courts") + p("Where disputes are filed")), swap), wrong("Courts", add)]))
