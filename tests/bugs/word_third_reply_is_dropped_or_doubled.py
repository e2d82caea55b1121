"""One party returns three files for one version. If the third goes back to the first's figure, it is called `repeated` and the
second's figure stays, also in `received`. If it brings the first two together, the first's change is made twice: `6060 days`."""

from _peers import verdict
from _word import Doc, altered, control, deleted, inserted, lines, p, r, word_file


def days(new):
    return r("Pay in 30 days."), r("Pay in ") + deleted("30") + inserted(new) + r(" days.")


CAP = r("Cap is 100."), r("Cap is ") + deleted("100") + inserted("500") + r(".")


def reads_as_last(*files):
    doc = Doc(word_file(p("Pay in 30 days."), p("Cap is 100."), p("End.")))
    sent = doc.send()
    for n, swaps in enumerate(files):
        theirs = altered(sent, *swaps, ("<w:sectPr/>", f'<w:sectPr w:rsidR="00A1B2C{n}"/>'))
        answer = doc.take(theirs, base="sent")
    print("their last file:", lines(theirs), "repeated:", answer.get("repeated"), "text:", repr(doc.text()))
    return doc.text().splitlines() == lines(theirs)


control(reads_as_last([days("60")], [days("90")], [days("70")]) and reads_as_last([days("60")], [days("60"), CAP]))
back = reads_as_last([days("60")], [days("90")], [days("60")])
together = reads_as_last([days("60")], [CAP], [days("60"), CAP])
fourth = reads_as_last([days("60")], [CAP], [days("70"), CAP], [days("80"), CAP])


def under_two_stamps(order, edits):
    doc = Doc(word_file(p("Pay in 30 days."), p("Cap is 100."), p("End.")))
    sent = [doc.send()]
    doc.replace("End", "Finish" if edits else "End")
    sent.append(doc.send())
    for which in order:
        doc.take(altered(sent[which], days("60")))
    print(order, repr(doc.text()))
    return doc.text().splitlines() == ["Pay in 60 days.", "Cap is 100.", "Finish." if edits else "End."]


stamps = [under_two_stamps(*it) for it in (((0, 1), False), ((1, 0), False), ((0, 1), True))]
verdict(not all([back, together, fourth, *stamps]))
