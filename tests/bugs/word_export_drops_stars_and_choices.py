"""A product loses its star if an earlier star of the line is a note's sign, and a bracket loses the choices after it."""

from _peers import verdict
from _word import Doc, control, lines


def is_as_typed(*typed):
    print(sent := lines(Doc(text="\n\n".join(typed)).send()))
    return sent == list(typed)


control(is_as_typed("Late fee is rate*12 a year.", "Paid by [Buyer](Buyer/Seller)."))
verdict(
    not is_as_typed(
        "*Late fee is rate*12 a year.",
        'The sign "*" means times, as in Fee*12.',
        "Fees (*see Annex) are Hours*150.",
        "Paid by [Seller](Buyer/Seller).",
        "Sale of [specify](assets/shares).",
    )
)
