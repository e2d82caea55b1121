"""An agent reorders and renumbers items such as `2.3.4 any loss`. They are written anew and not moved, so a word that a
lawyer has typed in one stays behind.
"""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
ITEMS = ["any loss of data that it holds;", "the cost of cover from others;", "each fine that it has to pay;"]
INTRO = "2. The Supplier indemnifies the Buyer against:\n\n"


def line(style, place, item):
    return style % (place + 1) + ITEMS[item] + "\n\n"


def terms(style, order):
    return INTRO + "".join(line(style, *each) for each in enumerate(order)) + "3. Law. Ohio.\n"


for style in ["(%d) ", "2.%d ", "**%d**. ", "- %d. "]:
    old, new = terms(style, [0, 1, 2]), terms(style, [1, 2, 0])
    first, last = line(style, 0, 0), line(style, 2, 0)
    for how in "a whole text", "a deletion and an insertion":
        doc = firm.new(old)
        run, base = firm.run(doc), firm.read(doc)["version"]
        firm.type(doc, "any loss", 0, " or theft")
        if how == "a whole text":
            firm.edit(doc, {"text": new}, run=run, base=base)
            wanted = new
        else:
            end = old.index("3. Law") - len(first)
            steps = {"at": len(INTRO), "delete": len(first), "insert": ""}, {"at": end, "delete": 0, "insert": last}
            firm.edit(doc, *steps, run=run, base=base)
            wanted = old.replace(first, "").replace("3. Law", last + "3. Law")
        now = firm.text(doc)
        cases.check(f"{style!r} by {how}", now, now == wanted.replace("any loss", "any loss or theft"))
        firm.revert(doc, run)
        now = firm.text(doc)
        cases.check("and its revert", now, now == old.replace("any loss", "any loss or theft"))
cases.end()
