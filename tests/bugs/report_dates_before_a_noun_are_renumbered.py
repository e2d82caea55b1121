"""`1. August Miete` is taken for a first name. Among other dates it goes out as `2. August`. With `control` the nouns follow a colon."""

import sys

from _peers import verdict
from _word import Doc, lines

GAP = ": " if sys.argv[1:] else " "
DATES = [f"1. {month}{GAP}Abschlagszahlung" for month in ("Januar", "April", "August", "Oktober")]
sent = lines(Doc(text="Termine:\n\n" + "\n".join(DATES) + "\n").export()["docx"])[1:]
print(sent)
verdict(sent != DATES)
