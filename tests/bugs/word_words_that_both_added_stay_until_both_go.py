"""Words that a reply adds where we have added them too show once. They stay when either run is taken back, and go with both."""

from _peers import verdict
from _word import Doc, altered, p, settled, word_file

FIRST = "Give notice in 30 days.\nPay.\n"
PARAGRAPH = "<w:p><w:r><w:t>Sign here.</w:t></w:r></w:p>"


def is_right(ours, theirs, wanted, first):
    doc = Doc(word_file(*map(p, FIRST.splitlines())))
    sent = doc.send()
    runs = [doc.replace(*ours)["run"]]
    alone = [doc.text(), Doc(reply := altered(sent, theirs)).text()]
    runs += [it["run"] for it in doc.take(reply)["runs"]]
    texts = [doc.text(), *(Doc(settled(doc.export(since="received")["docx"], it)).text() for it in (True, False))]
    for run in (runs[first], runs[1 - first]):
        doc.post("/reverts", run=run)
        texts.append(doc.text())
    print(texts)
    return texts == [wanted, wanted, FIRST, alone[1 - first], FIRST]


CASES = [
    (("Give", "Give written"), ("notice", "written notice"), "Give written notice in 30 days.\nPay.\n"),
    (("30", "45"), ("30 days", "45 days"), "Give notice in 45 days.\nPay.\n"),
    (("notice", "written notice"), ("notice", "prior written notice"), "Give prior written notice in 30 days.\nPay.\n"),
    (("notice", "prior written notice"), ("notice", "written notice"), "Give prior written notice in 30 days.\nPay.\n"),
    (
        ("days.", "days.\nSign here."),
        ("days.</w:t></w:r></w:p>", "days.</w:t></w:r></w:p>" + PARAGRAPH),
        FIRST.replace("Pay", "Sign here.\nPay"),
    ),
    # These are two places.
    (("days.", "days. Soon"), (">Pay", ">Soon Pay"), "Give notice in 30 days. Soon\nSoon Pay.\n"),
]
# Which copy comes first is left to chance.
verdict(not all(is_right(*case, first) for case in CASES for first in (0, 1) * 4))
