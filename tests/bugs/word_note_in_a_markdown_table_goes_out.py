"""A table's row that is commented out, or an HTML comment with a bar in a cell, goes out as words of the Word file.
In the control the comment has no bar."""

from _peers import verdict
from _word import Doc, control, holders, lines


def leaks(line):
    export = Doc(text=f"# Fees\n\n| Item | Price |\n| --- | --- |\n| Boat | 900 |\n{line}\n").export(to="Acme")
    print(lines(export["docx"]), export["warnings"])
    return bool(holders(export["docx"], "lowest"))


control(not leaks("| Mast | 90 <!-- our lowest is 60 --> |"))
verdict(any([leaks("<!-- | Our lowest price | 600 | -->"), leaks("| Mast | 90 <!-- our lowest is 60 | ask Pat --> |")]))
