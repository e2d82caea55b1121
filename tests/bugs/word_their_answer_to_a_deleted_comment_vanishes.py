"""Their answer to a comment that we have deleted since sending is counted as new, and shows nowhere."""

from _peers import verdict
from _word import Doc, answered, control, p, told, word_file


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
