"""On a server that is cut off, someone who has been removed or revoked deletes their comment. After the heal the whole thread is
gone, with a colleague's reply, and nothing marks that. A deletion from before their access ended must stand.
"""

# needs: time

import time

from _cluster import ADMIN, cluster, cut, heal, settle
from _peers import call, new, ok, token, until, verdict, wait_for

P = a, b, c = cluster(3)
ada, eve, rob = token("ada"), token("eve"), token("rob")
doc, _ = new(a, ada, "Pay within 30 days.\n")


def thread(author: str, text: str) -> str:
    name = ok(a, author, doc + "/comments", {"find": "30", "text": text})["comment"]
    ok(a, ada, f"{doc}/comments/{name}/replies", {"text": "Agreed."})
    return f"{doc}/comments/{name}/delete"


def agree() -> None:
    wait_for(lambda: len({call(p, ada, doc)[1].get("version") for p in P}) == 1, 30, "the copies differ")


def is_right() -> bool:
    shown = [str(ok(p, ada, doc + "/comments")) for p in P]
    return all((it.count("Late"), it.count("Agreed"), it.count("Early")) == (2, 2, 0) for it in shown)


late = [(author, thread(author, "Late")) for author in (eve, rob)]
for author in (eve, rob):
    ok(a, author, thread(author, "Early"), {})
agree()
cut([c], [a, b])
wait_for(lambda: not call(c, "", "/health")[1]["ready"], 20, "no cut")
ok(a, ada, doc + "/share", {"authors": ["ada", "rob"]})
ok(a, ADMIN, "/tokens/revoke", {"token": rob, "wait_ms": 500})
time.sleep(1)  # Clocks that differ by a moment count as agreeing.
for author, deletion in late:
    ok(c, author, deletion, {"wait_ms": 0})
heal()
settle(P)
agree()
verdict(not until(is_right, 10))
