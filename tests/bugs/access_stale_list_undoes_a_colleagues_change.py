"""A whole list without `seen` drops a name that a colleague has just added, and `authors: null` lets in whom she has removed."""

# open: K32

from _peers import call_once, new, ok, token, up
from _user import Cases

peer, cases = up()[0], Cases()
ada, ben, eve, max_ = map(token, ("ada", "ben", "eve", "max"))
doc, _ = new(peer, ada, "Secret.", authors=["ada", "ben", "eve"])
ok(peer, ben, doc + "/share", {"add": ["max"], "remove": ["eve"]})
for authors in ["ada", "ben"], None:
    status = call_once(peer, ada, doc + "/share", {"authors": authors})[0]
    cases.check(f"a stale {authors}", status, status == 409)
reads = [call_once(peer, it, doc)[0] for it in (eve, max_)]
cases.check("Eve and Max", reads, reads == [403, 200])
seen = ok(peer, ada, doc + "/access")["revision"]
listed = ok(peer, ada, doc + "/share", {"authors": ["ada", "ben"], "seen": seen})["authors"]
cases.check("once she has looked", listed, listed == ["ada", "ben"])
listed = ok(peer, ada, doc + "/share", {"authors": None}).get("authors")
cases.check("after her own change", listed, listed is None)
cases.end()
