"""After `add_clause`, "Sections 2, 3 and 4" reads "Sections 3, 3 and 4", because 3 has a namesake. The warning says that "Sections 2, 3"
was left as it is, and those words are no longer in the text. scoda-v2.docx gets "Sections 5, 5 and 6" so. The control has no namesake."""

import re
import sys

from _peers import verdict
from _word import Doc, control


def is_right(trigger):
    last = "Section 3 Miscellaneous" if trigger else "4. Miscellaneous"
    doc = Doc(
        text=f"1. Scope. Sections 2, 3 and 4 survive.\n\n2. Fees. Pay.\n\n3. Term. A year.\n\n{last}\n\n(a) Notices are written.\n"
    )
    warnings = [
        it["message"] for it in doc.edit({"add_clause": {"text": "Audit. Yearly.", "after": "1"}}).get("warnings", [])
    ]
    line = doc.text().split("\n")[0]
    print(repr(line), warnings)
    return all(words in line for it in warnings for words in re.findall("“(.*)” was left as it is", it))


control(is_right(False))
verdict(not is_right("--control" not in sys.argv))
