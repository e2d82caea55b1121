"""The retry of a keyed export gives another file under the same stamp, if a change was accepted or a comment shared meanwhile."""

import _word as word
from _peers import ok, token, verdict

peer, ada, bob = word.P, word.ADA, token("bob")


def trial(meanwhile):
    file = word.word_file(
        word.p("Pay in 30 days."), word.p(word.deleted("English"), word.inserted("Irish"), " law applies.")
    )
    made = ok(peer, ada, "/docs", {"title": "t", "docx": file, "from": "Acme"})
    doc, body = "/docs/" + made["id"], {"to": "Acme", "since": "received", "key": "k"}
    files = [ok(peer, ada, doc + "/exports", body)["docx"]]
    if meanwhile:
        ok(peer, bob, f"{doc}/runs/{made['runs'][0]['run']}/accept", {"previewed": made["version"]})
        ok(peer, bob, doc + "/comments", {"find": "30 days", "text": "For the next round", "shared": True})
    files.append(ok(peer, ada, doc + "/exports", body)["docx"])
    first, second = map(word.parts, files)
    return "<w:ins " not in first[word.BODY] or first != second


word.control(not trial(meanwhile=False))
verdict(trial(meanwhile=True))
