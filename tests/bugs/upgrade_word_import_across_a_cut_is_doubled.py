"""One keyed create from a Word file with a symbol is taken by both releases on both sides of a cut. The control has no symbol."""

# open: upgrade-import-across-a-cut
# needs: time, e710879b

import os

import _known
from _known import Peer, cut, give_up, heal, settle, text, until
from _peers import FOUNDED, R, ok, verdict
from _word import ADA, Doc, inserted, p, symbol, word_file

FOUNDED.clear()
peers = [Peer(f"m{index}") for index in range(3)]
for peer, binary in zip(peers, (R, os.environ["RETRACT_E710879B"], R), strict=True):
    _known.R, peer.join = binary, peers
    peer.start()
settle(peers)
files = [word_file(p("Sales are ", inserted("not "), sign, " 5.")) for sign in ("under", symbol("Symbol", "F03C"))]
cut(peers[:1], peers[1:])
bodies = [{"title": "t", "key": f"k{index}", "docx": docx, "wait_ms": 100} for index, docx in enumerate(files)]
docs = [["/docs/" + ok(peer, ADA, "/docs", body)["id"] for peer in peers[:2]][-1] for body in bodies]
heal()
settle(peers)
right = [Doc(docx).text() for docx in files]
until(lambda: text(peers[0], docs[1]) != right[1], 10)
print(texts := [{text(peer, doc) for peer in peers} for doc in docs])
if texts[0] != {right[0]}:
    give_up("the control is wrong")
verdict(texts[1] != {right[1]})
