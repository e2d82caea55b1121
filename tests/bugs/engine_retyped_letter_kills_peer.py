"""After `original` brings back a sentence that a lawyer cut, that lawyer's backspace and retyped letter kill each peer
that gets the key.
"""

from _engine import PEERS, Doc, differs, need, tok
from _peers import call, verdict

TEXT = "Buyer shall pay fees within 30 days. Tax is extra.\n"
doc = Doc(TEXT)
agent = doc.swap("agent", "shall", "may")
run = doc.swap("ann", "Buyer may pay fees within 30 days. ", "")["run"]
doc.revert(run=agent["run"], contested="original")
need(doc.text() == TEXT, "`original` did not bring the sentence back")
at = TEXT.index("within") + 1
base = doc.edit("ann", at, 1, "")["version"]
key = {"run": run, "base": base, "edits": [{"at": at, "delete": 0, "insert": "i"}]}
for peer in PEERS:  # A client that gets no reply sends the key to the next peer.
    status, reply = call(peer, tok("ann"), doc.path + "/edits", key, timeout=20)
    print(
        "the key at",
        peer["url"],
        "->",
        status,
        reply.get("error", ""),
        "; then health ->",
        call(peer, "", "/health")[0],
    )
    if status:
        break
verdict(status != 200 or differs("the text", call(peer, tok("ann"), doc.path)[1].get("text"), TEXT))
