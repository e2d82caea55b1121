"""The other side merges the cell "Buyer" down over the next row, so that the Buyer pays the duty too, or moves a merge so that a
word stands under another heading. The import reports nothing. In the control they type the word."""

from _peers import verdict
from _word import Doc, altered, cell, control, p, row, table, told, word_file

START, ON, WIDE = '<w:vMerge w:val="restart"/>', "<w:vMerge/>", '<w:gridSpan w:val="2"/>'


def is_reported(what, rows, *swaps, columns=2):
    doc = Doc(word_file(table(*rows, columns=columns), p("End.")))
    answer = told(doc.take(altered(doc.send(), *swaps)))
    print(what, answer)
    return any(answer.values())


costs = lambda payer: [row("Freight", "Buyer"), row("Duty", payer)]
merged = lambda payer: [(cell("Buyer"), cell("Buyer", START)), (cell(payer), cell(payer, ON))]
control(is_reported("typed", costs(""), (cell(""), cell("Buyer"))))
old, new = cell("Duty", WIDE) + cell("pays"), cell("Duty") + cell("pays", WIDE)
seen = [
    is_reported("over an empty cell", costs(""), *merged("")),
    is_reported("over words, which no longer show", costs("Seller"), *merged("Seller")),
    is_reported("across", [row("Cost", "Seller", "Buyer"), row(old)], (old, new), columns=3),
]
verdict(not all(seen))
