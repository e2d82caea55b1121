"""Peers of e710879b and of this release misread each other's Word documents, text files or returns."""

# needs: e710879b

import base64
import os

from _operate import end, init, mint, ready, safe, server, start
from _peers import R, ok
from _word import altered, cell, clause, field, holders, note, notes, p, r, row, symbol, table, word_file

key = init("mixed")
ada, peers = mint("ada", key=key), [server(n, key=key) for n in (11, 12, 13)]
for peer, binary in zip(peers, (R, os.environ["RETRACT_E710879B"], R), strict=True):
    start([peer], peers, binary=binary)
ready(*peers)
safe(peers[0], 3, mint("ops", "admin", key=key))

TERM = clause("Term is a year.", '<w:bookmarkStart w:id="1" w:name="_Ref1"/>', note(1), '<w:bookmarkEnd w:id="1"/>')
GRID = table(row("Duty", cell("Buyer", '<w:vMerge w:val="restart"/>')), row("Tax", cell("", "<w:vMerge/>")))
LAST = p("See note ", field("NOTEREF _Ref1", "1"), " if sales are ", symbol("Symbol", "F03C"), " 5.")
FILE = word_file(GRID, TERM, clause("The law is that of England and Wales."), LAST, footnotes=notes("Or less."))
wrong = []
for one, other in (peers[:2], peers[1::-1]):
    doc = "/docs/" + ok(one, ada, "/docs", {"title": "t", "docx": FILE})["id"]
    sent = ok(one, ada, doc + "/exports", {"to": "Acme"})
    theirs = altered(sent["docx"], (TERM, ""), (LAST, TERM + LAST), ("F03C", "F03E"), (r(" 5."), r(" 7.")))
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

TEXT = "The fee is 12*30*5 dollars, under Section [4](b).\n\n1. Pay in 30 days.\n1. Pay __ in cash.\n\n> 5 is late.\n"
made = ok(peers[1], ada, "/docs", {"title": "t", "text": TEXT})
doc = "/docs/" + made["id"]
sent = ok(peers[1], ada, doc + "/exports", {"to": "Acme"})
body = {"docx": altered(sent["docx"], ("30 days", "45 days")), "from": "Acme"}
listed = [it["text"] for it in ok(peers[0], ada, f"{doc}/imports?after={sent['after']}", body)["not_applied"]]
print(listed, repr(now := ok(peers[0], ada, doc)["text"]))
wrong += ["signs that were never sent are deleted in their name"] * (now != TEXT.replace("30 days", "45 days"))
wrong += ["what they were sent is not listed"] * ("The fee is 12305 dollars, under Section 4." not in listed)
end(", ".join(wrong))
