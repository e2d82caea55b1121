"""One keyed create from a Word file is taken by both releases on both sides of a cut, and has its text or its comments twice.
The first file is the control. Further ones may be given as arguments."""

# needs: time, last

import base64
import sys
from pathlib import Path

from _cluster import FOUNDED, Peer, cut, heal, settle
from _peers import LAST, R, call, give_up, ok, until, verdict
from _word import ADA, Doc, cell, deleted, field, inserted, p, r, row, symbol, table, word_file

FOUNDED.clear()
peers = [Peer(f"m{index}") for index in range(3)]
for peer, binary in zip(peers, (R, LAST, R), strict=True):
    peer.binary, peer.join = binary, peers
    peer.start()
settle(peers)

LESS, CHOICE = symbol("Symbol", "F03C"), '<w:sdtPr><w:comboBox w:lastValue="A"/></w:sdtPr>'
HALF = "<m:oMath><m:f><m:num><m:r><m:t>1</m:t></m:r></m:num><m:den><m:r><m:t>2</m:t></m:r></m:den></m:f></m:oMath>"
SAID = f'<w:comment w:id="0" w:author="Bob">{p("Say ", LESS, " 4.")}</w:comment>'
BODIES = [
    p("Sales are ", inserted("not "), "under 5."),
    p("Sales are ", inserted("not "), LESS, HALF, r("m", '<w:rFonts w:ascii="Symbol"/>'), field("SEQ Annex", "1")),
    table(row("Duty", cell("Buyer", '<w:vMerge w:val="restart"/>')), row("Tax", cell("", "<w:vMerge/>"))) + p("End."),
    p('<w:permStart w:id="1" w:ed="kim"/>', f"<w:sdt>{CHOICE}<w:sdtContent>{r('A')}</w:sdtContent></w:sdt>"),
    p(
        "Pay in ",
        deleted("30"),
        inserted("4"),
        inserted(deleted("5").replace("Bob", "Kim")),
        inserted("8").replace("Bob", "Kim"),
    ),
]
files = [word_file(it) for it in BODIES]
files += [word_file(p("Sales.", '<w:r><w:commentReference w:id="0"/></w:r>'), comments=SAID)]
files += [base64.b64encode(Path(it).read_bytes()).decode() for it in sys.argv[1:]]
files += [word_file(p("Sales."), styles=f'<w:style w:styleId="{"a" * 300}"/>')]

cut(peers[:1], peers[1:])
bodies = [{"title": "t", "key": f"k{n}", "docx": docx, "from": "Acme", "wait_ms": 100} for n, docx in enumerate(files)]
made = [[ok(peer, ADA, "/docs", body) for peer in peers[:2]] for body in bodies]
heal()
settle(peers)


def contents(get):
    comments = [it["text"] for it in get("/comments")["comments"]]
    return get("?view=numbered")["text"], sorted(comments), len(get("/runs")["runs"]), len(get("/versions")["versions"])


wrong = []
for number, (docx, tries) in enumerate(zip(files, made, strict=True)):
    doc = "/docs/" + tries[0]["id"]
    for one in tries:
        until(lambda: call(peers[0], ADA, f"{doc}?after={one['version']}")[0] == 200, 60) or give_up("no heal")
    got = contents(lambda rest: ok(peers[0], ADA, doc + rest))
    print(number, repr(got[0][:60]), got[1][:1], got[2:])
    wrong += [number] * (got != contents(Doc(docx, **{"from": "Acme"}).get) or got[1] == ["Say  4."])
print("wrong:", wrong)
if 0 in wrong:
    give_up("the control is wrong")
verdict(bool(wrong))
