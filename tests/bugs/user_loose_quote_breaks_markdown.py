"""A quote that matches past Markdown marks leaves them broken: a stray backslash, doubled asterisks, a link in a link,
an emphasis torn by a move.
"""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
move = lambda what, after: {"move": {"find": what}, "after": {"find": after}}
for name, text, edit, good in [
    ("control", "The **Customer** pays.\n", quote("The Customer pays", "The Client pays"), ["The **Client** pays.\n"]),
    ("an escaped dollar", "The fee is \\$500 a year.\n", quote("$500", "€450"), ["The fee is €450 a year.\n"]),
    (
        "an escaped blank",
        "The Buyer is \\[name\\] of Ohio.\n",
        quote("[name]", "Acme"),
        ["The Buyer is Acme of Ohio.\n"],
    ),
    (
        "a bold word deleted",
        "Each **Customer** party pays.\n",
        quote("Each Customer party", "Each party"),
        ["Each party pays.\n"],
    ),
    (
        "bold in the replacement",
        "The **Customer** pays.\n",
        quote("The Customer pays", "The **Client** pays"),
        ["The **Client** pays.\n"],
    ),
    (
        "a link in the replacement",
        "See [the DPA](old.md) too.\n",
        quote("the DPA", "[the DPA](new.md)"),
        ["See [the DPA](new.md) too.\n"],
    ),
    (
        "a move that starts in bold",
        "Note. **Buyer** pays now. Seller ships.\n",
        move("Buyer pays now.", "Seller ships."),
        ["Note. Seller ships. **Buyer** pays now.\n"],
    ),
    (
        "a move of a bold sentence",
        "Note. **Buyer pays.** Seller ships.\n",
        move("Buyer pays.", "Seller ships."),
        ["Note. Seller ships. **Buyer pays.**\n"],
    ),
]:
    doc = firm.new(text)
    status, _ = firm.attempt(doc, edit)
    now = firm.text(doc)
    cases.check(name, (status, now), now in good or name != "control" and status == 409 and now == text)
cases.end()
