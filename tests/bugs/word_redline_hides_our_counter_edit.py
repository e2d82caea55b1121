"""They track a change, and we counter it by an edit: we delete their new words, or type the old ones again. Our redline against
`received` then has no tracked change at all, so their words go out changed in silence. In the control their run is accepted first."""

from _peers import verdict
from _word import BODY, Doc, altered, control, deleted, inserted, lines, p, parts, r, word_file

OURS = r("Seller is liable for 30 days.")
CASES = [
    (r("Seller is ") + inserted("not ") + r("liable for 30 days."), "not liable", "liable"),
    (OURS + inserted(" No interest runs."), " No interest runs.", ""),
    (r("Seller is liable for ") + deleted("30") + inserted("10") + r(" days."), "10", "30"),
]


def is_marked(theirs, find, replace, accepts):
    doc = Doc(word_file(p(OURS), p("End.")))
    taken = doc.take(altered(doc.send(), (OURS, theirs)))
    if accepts:
        doc.post(f"/runs/{taken['runs'][0]['run']}/accept", previewed=doc.get()["version"])
    received = doc.text().split("\n")[0]
    doc.replace(find, replace)
    redline = doc.send(since="received")
    marked = 'w:author="ada"' in parts(redline)[BODY]
    print(f"accepted: {accepts}; they sent {received!r}; we send {lines(redline)[0]!r}; tracked: {marked}")
    return marked


control(all(is_marked(*it, True) for it in CASES))
verdict(not all(is_marked(*it, False) for it in CASES))
