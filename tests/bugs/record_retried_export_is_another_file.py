"""The retry of a keyed export gives another file under the same stamp, if a change was accepted or a comment shared meanwhile."""

# open: record-5

from _peers import verdict
from _word import Doc, control, deleted, holders, inserted, p, word_file


def trial(meanwhile):
    doc = Doc(
        word_file(p("Pay in 30 days."), p(deleted("English"), inserted("Irish"), " law applies.")), **{"from": "Acme"}
    )
    files = [doc.send(since="received", key="k")]
    if meanwhile:
        doc.post(f"/runs/{doc.made['runs'][0]['run']}/accept", previewed=doc.get()["version"])
        doc.post("/comments", find="30 days", text="For the next round", shared=True)
    files.append(doc.send(since="received", key="k"))
    print([(holders(it, "Bob"), holders(it, "next round")) for it in files])
    return files[0] != files[1]


control(not trial(False))
verdict(trial(True))
