"""Two comments with the same words go out, and the other side's answers come back under the wrong ones."""

# open: clients-17

from _peers import verdict
from _word import Doc, altered, control, p, r, word_file


def answered(docx, *answers):
    """The file with an answer of theirs in each thread, in the text's order."""
    for n, words in enumerate(answers):
        said = f'<w:p w14:paraId="1000000{n}">{r(words)}</w:p>'
        said = f'<w:comment w:id="5{n}" w:author="Bob" w:date="2026-03-01T10:0{n}:00Z">{said}</w:comment>'
        link = f'<w15:commentEx w15:paraId="1000000{n}" w15:paraIdParent="7E00000{n}" w15:done="0"/>'
        mark = f'<w:commentReference w:id="{n}"/>'
        docx = altered(
            docx,
            ("</w:comments>", said + "</w:comments>"),
            ("</w15:commentsEx>", link + "</w15:commentsEx>"),
            (mark, f'{mark}</w:r><w:r><w:commentReference w:id="5{n}"/>'),
        )
    return docx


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
