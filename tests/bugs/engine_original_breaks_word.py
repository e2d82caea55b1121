"""`original` leaves a broken word when the word beside the passage was replaced and the sentence was then cut."""

from _engine import Doc
from _peers import verdict

TEXT = "Buyer shall promptly pay within 30 days. Tax is extra.\n"


def play(cutter):
    doc = Doc(TEXT)
    agent = doc.swap("agent", "promptly ", "")
    doc.swap("ann", "pay", "remit")
    doc.swap(cutter, "Buyer shall remit within 30 days. ", "")
    doc.revert(run=agent["run"], contested="original")
    text = doc.text()
    print(cutter, "cut the sentence:", repr(text))
    return text not in (TEXT, TEXT.replace("pay", "remit"))


verdict(any([play("ann"), play("bob")]))
