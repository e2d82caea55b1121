"""An equation is read without its structure, so the fraction 1/12 is `112` in every view."""

from _peers import verdict
from _word import Doc, control, p, word_file


def digits(words):
    return f"<m:r><m:t>{words}</m:t></m:r>"


def misreads(inside):
    doc = Doc(word_file(p("Each month the Buyer pays ", f"<m:oMath>{inside}</m:oMath>", " times the fee.")))
    print(repr(doc.view()), doc.made.get("warnings"))
    return "pays 112 times" in doc.view()


control(not misreads(digits("1/12")))
verdict(misreads(f"<m:f><m:num>{digits(1)}</m:num><m:den>{digits(12)}</m:den></m:f>"))
