"""They reject our 30 to 45 and track the deletion of 30. That comes back as one silent deletion. In the control the deletion
is still ours, and they have only removed our insertion."""

import re

from _peers import verdict
from _word import BODY, Doc, control, p, packed, parts, told, word_file


def answered(name: str, is_word: bool) -> tuple[list[tuple[str, str]], str]:
    doc = Doc(word_file(p("Pay in 30 days."))) if is_word else Doc(text="Pay in 30 days.\n")
    doc.replace("30", "45")
    sent = parts(doc.send(since="original", confirm=True))
    body = re.sub("<w:ins .*?</w:ins>", "", sent[BODY]).replace('"ada"', f'"{name}"')
    answer = doc.take(packed({**sent, BODY: body}))
    control(doc.text() == "Pay in  days.\n")
    doc.post("/reverts", run=answer["runs"][-1]["run"])
    print(told(answer), doc.text())
    return told(answer)["runs"], doc.text()


SILENT = [("Acme", "untracked")]
control(answered("ada", True) == answered("Author", True) == (SILENT, "Pay in 45 days.\n"))
verdict(any(answered("Bob", it) != ([*SILENT, ("Bob", "tracked")], "Pay in 30 days.\n") for it in (True, False)))
