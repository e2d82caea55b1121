"""Two comments with the same words go out, and the other side's answers come back under the wrong ones."""

from _peers import verdict
from _word import Doc, answered, control, p, word_file


def is_right(second):
    doc = Doc(word_file(p("Price is 500."), p("Liability is unlimited.")))
    doc.post("/comments", find="Liability", text="Please confirm.", shared=True)
    doc.post("/comments", find="Price", text=second, shared=True)
    doc.take(answered(doc.send(), "Agreed.", "Rejected."))
    got = {it["quote"]: [own["text"] for own in it["replies"]] for it in doc.get("/comments")["comments"]}
    print(got)
    return got == {"Price": ["Agreed."], "Liability": ["Rejected."]}


control(is_right("Kindly confirm."))
verdict(not all(is_right("Please confirm.") for _ in range(8)))
