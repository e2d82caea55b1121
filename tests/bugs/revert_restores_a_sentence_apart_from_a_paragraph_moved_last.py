"""An agent deletes the second sentence of a paragraph. Lee moves that paragraph by hand to the end of a text with blank lines.
The revert restores the sentence at the old place, as a paragraph that begins with a space, and reports nothing.
In the control another paragraph stays last."""

from _by_hand import ADA, BOT, a, edit, move_by_hand
from _cluster import text
from _peers import give_up, new, ok, verdict


def story(rest):
    gone = " It also pays all duty."
    doc = new(a, ADA, f"Seller ships goods.\n\nBuyer pays the tax.{gone}\n\nBoth keep records.\n{rest}")[0]
    run = edit(doc, BOT, text(a, doc).index(gone), len(gone))
    move_by_hand(doc, "Buyer pays the tax.", "records.", "\n\n")
    reply = ok(a, ADA, doc + "/reverts", {"run": run})
    print(repr(text(a, doc)), reply["kept"], reply["check"])
    return "tax." + gone not in text(a, doc)


if story("\nBoth sign here.\n"):
    give_up("the control")
verdict(story(""))
