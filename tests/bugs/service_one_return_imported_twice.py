"""Two lawyers import the same returned file at once, on two peers. Both imports stand, so all that the other side added shows twice."""

from _peers import ok, token, verdict
from _probes import at_once
from _word import ADA, PEERS, Doc, P, altered, control, p, word_file

BOB, RIGHT = token("bob"), "Pay within 30 days. No set-off applies.\nThe cap is $500 in all.\n"


def doubles(bobs_peer, saves=False, **more):
    doc = Doc(word_file(p("Pay within 30 days."), p("The cap is $100 in all.")))
    sent = doc.export(to="Acme")
    ok(bobs_peer, BOB, f"{doc.path}?after={sent['after']}")
    theirs = altered(sent["docx"], ("30 days.", "30 days. No set-off applies."), ("$100", "$500"))
    saved = altered(theirs, ("<w:sectPr/>", '<w:sectPr w:rsidR="00A1B2C3"/>')) if saves else theirs
    path, body = doc.path + "/imports", {"docx": theirs, "from": "Acme", **more}
    replies = at_once([(P, ADA, path, body), (bobs_peer, BOB, path, {**body, "docx": saved})])
    texts = [doc.get(f"?after={reply['after']}")["text"] for status, reply in replies if status < 300]
    print([(status, it.get("repeated"), it.get("warnings")) for status, it in replies], texts[-1:])
    return texts[-1:] != [RIGHT]


control(not doubles(P))
verdict(any(doubles(PEERS[1], saves, **more) for saves in (False, True) for more in ({}, {"key": "mail-1"})))
