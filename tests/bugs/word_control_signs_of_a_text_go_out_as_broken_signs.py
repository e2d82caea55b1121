"""A text that a program took from Word has U+000B for a line break, U+001E for a non-breaking hyphen and U+000C for a page break.
Inside a line each goes to the other side as U+FFFD, with no warning. The control has line ends and a hyphen."""

import base64
import sys

from _peers import verdict
from _word import Doc, control, lines


def is_right(trigger):
    hyphen, page, line = "\x1e\f\v" if trigger else "-\n\n"
    text = f"Buyer pays within 10{hyphen}20 days.{page}Notices go to Unit 10{line}20 High Street.\n"
    answer = Doc(file={"name": "lease.txt", "data": base64.b64encode(text.encode()).decode()}).export(to="Acme")
    print(lines(answer["docx"]), answer["warnings"])
    return "\ufffd" not in "".join(lines(answer["docx"])) or bool(answer["warnings"])


control(is_right(False))
verdict(not is_right("--control" not in sys.argv))
