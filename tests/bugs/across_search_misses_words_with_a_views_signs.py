"""A phrase that is copied from a Word document's view is found by its own search, but not by a `whole` search of all.

The phrase has a raised digit, as in `m<sup>2</sup>`. With `--control` it is typed without those signs.
"""

# open: search-signs

import sys
from urllib.parse import quote

from _cluster import ADA, cluster
from _peers import end, need, new, ok, until

P, PHRASE = cluster(3, relayed=False), "500 m<sup>2</sup> of floor"
draft = new(P[0], ADA, f"The rent is for {PHRASE}.\n")[0]
doc = ok(P[0], ADA, "/docs", {"title": "Lease", "docx": ok(P[0], ADA, draft + "/exports", {})["docx"]})["id"]
need(PHRASE in ok(P[0], ADA, f"/docs/{doc}?view=markdown")["text"], "the view has the phrase")
query = "/search?q=" + quote("500 m2 of floor" if "--control" in sys.argv else PHRASE)
need(ok(P[0], ADA, f"/docs/{doc}{query}")["total"] == 1, "the document's own search finds it")


def is_missed() -> bool:
    """A server proposes a document blindly until it has indexed it."""
    reply = ok(P[0], ADA, query)
    return reply["whole"] and doc not in [it["id"] for it in reply["docs"]]


patience = 15 if "--control" in sys.argv else 300
end("a whole search does not have the document" if until(is_missed, patience, 0.5) else "")
