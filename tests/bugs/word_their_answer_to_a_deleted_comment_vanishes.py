"""Their answer to a comment that we have deleted since sending is counted as new, and shows nowhere."""

# open: clients-18

from _peers import verdict
from _word import Doc, altered, control, p, r, told, word_file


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


def shows(delete):
    doc = Doc(word_file(p("Price is 500."), p("Liability is unlimited.")))
    ours = doc.post("/comments", find="Price", text="Please confirm.", shared=True)["comment"]
    sent = doc.send()
    if delete:
        doc.post(f"/comments/{ours}/delete")
    taken = doc.take(answered(sent, "We withdraw unless it is nine hundred."))
    threads = doc.get("/comments")["comments"]
    print(told(taken), len(threads), "threads")
    return "nine hundred" in str((taken, threads))


control(shows(False))
verdict(not shows(True))
