"""Peers of the last release and of this release misread each other's Word documents, text files or returns."""

# needs: last

import base64

from _cluster import init, ready, safe, server, start
from _lists import LISTS, move, part
from _peers import LAST, R, end, ok, token
from _word import altered, cell, clause, field, holders, note, notes, p, r, row, symbol, table, word_file

key = init("mixed")
ada, peers = token("ada", key=key), [server(n, key=key) for n in (11, 12, 13)]
for peer, binary in zip(peers, (R, LAST, R), strict=True):
    start([peer], peers, binary=binary)
ready(*peers)
safe(peers[0], 3, token("ops", "admin", key=key))

TERM = clause("Term is a year.", '<w:bookmarkStart w:id="1" w:name="_Ref1"/>', note(1), '<w:bookmarkEnd w:id="1"/>')
GRID = table(row("Duty", cell("Buyer", '<w:vMerge w:val="restart"/>')), row("Tax", cell("", "<w:vMerge/>")))
END = p("See note ", field("NOTEREF _Ref1", "1"), " if sales are ", symbol("Symbol", "F03C"), " 5.")
FILE = word_file(GRID, TERM, clause("The law is that of England and Wales."), END, footnotes=notes("Or less."))
wrong = []
for one, other in (peers[:2], peers[1::-1]):
    doc = "/docs/" + ok(one, ada, "/docs", {"title": "t", "docx": FILE})["id"]
    sent = ok(one, ada, doc + "/exports", {"to": "Acme"})
    theirs = altered(sent["docx"], (TERM, ""), (END, TERM + END), ("F03C", "F03E"), (r(" 5."), r(" 7.")))
    body = {"docx": theirs, "from": "Acme", "key": "mail"}
    first = ok(peers[0], ada, f"{doc}/imports?after={sent['after']}", body)
    again = ok(peers[1], ada, f"{doc}/imports?after={first['after']}", body)
    view = ok(other, ada, f"{doc}?view=numbered&after={first['after']}")["text"]
    print(repr(view), first["not_applied"])
    wrong += ["the symbol is not listed"] * ([it["text"] for it in first["not_applied"]] != [">"])
    wrong += ["the retry differs"] * ((again["version"], again["repeated"]) != (first["version"], True))
    wrong += ["the view is wrong"] * ("2. Term is a year.[1]\nSee note 1 if" not in view)
    wrong += ["the note is lost"] * (not holders(ok(other, ada, doc + "/exports", {})["docx"], "Or less."))
made = ok(peers[0], ada, "/docs", {"file": {"name": "a.txt", "data": base64.b64encode(b"2*3*4").decode()}})
wrong += ["the text differs"] * (ok(peers[1], ada, f"/docs/{made['id']}?after={made['version']}")["text"] != "2*3*4")

TWO_LISTS = word_file(*part(1, "Scope.", "Fees."), p("SCHEDULE 1"), *part(2, "Support.", "Staff."), numbering=LISTS)
for one, other in (peers[:2], peers[1::-1]):
    doc = "/docs/" + ok(peers[0], ada, "/docs", {"title": "t", "docx": TWO_LISTS})["id"]
    after = "after=" + ok(peers[0], ada, doc + "/edits", {"edits": [move("Support", "Fees")]})["version"]
    views = {ok(peer, ada, f"{doc}?view=numbered&{after}")["text"] for peer in peers}
    sent = ok(one, ada, f"{doc}/exports?{after}", {"to": "Acme"})
    told = ok(other, ada, f"{doc}/imports?after={sent['after']}", {"docx": sent["docx"], "from": "Acme"})
    print(views, told["not_applied"])
    wrong += ["a moved clause is numbered differently"] * bool(len(views) > 1 or told["not_applied"] or told["runs"])
end(", ".join(wrong))
