"""A whole list without `seen` drops a name that a colleague has just added, and `authors: null` lets in whom she has removed."""

import os
import subprocess

from _peers import R, call, new, ok, token, up
from _user import Cases

peer, cases = up()[0], Cases()
ada, ben, eve, max_ = map(token, ("ada", "ben", "eve", "max"))


def amended_by_ben() -> str:
    doc, _ = new(peer, ada, "Secret.", authors=["ada", "ben", "eve"])
    ok(peer, ada, doc)
    ok(peer, ben, doc + "/share", {"add": ["max"], "remove": ["eve"]})
    return doc


def share_command(doc: str, *flags: str) -> int:
    env = {**os.environ, "RETRACT_URL": peer["url"], "RETRACT_TOKEN": ada}
    line = [R, "share", doc.removeprefix("/docs/"), *flags]
    return subprocess.run(line, env=env, capture_output=True, check=False).returncode


doc = amended_by_ben()
for authors in ["ada", "ben"], None:
    status = call(peer, ada, doc + "/share", {"authors": authors})[0]
    cases.check(f"a stale {authors}", status, status == 409)
reads = [call(peer, it, doc)[0] for it in (eve, max_)]
cases.check("Eve and Max", reads, reads == [403, 200])
seen = ok(peer, ada, doc + "/access")["revision"]
listed = ok(peer, ada, doc + "/share", {"authors": ["ada", "ben"], "seen": seen})["authors"]
cases.check("once she has looked", listed, listed == ["ada", "ben"])
listed = ok(peer, ada, doc + "/share", {"authors": None}).get("authors")
cases.check("after her own change", listed, listed is None)

for look, authors in ("", ["ada", "ben"]), ("/access", None):
    doc = amended_by_ben()
    ok(peer, ada, doc + look)
    status, reply = call(peer, ada, doc + "/share", {"authors": authors})
    cases.check(f"{authors} after a read, without `seen`", reply, status < 300 and reply.get("authors") == authors)

doc = amended_by_ben()
exits = [share_command(doc, *flags) for flags in (["--everyone"], ["--only", "ben"], [], ["--only", "ben"])]
cases.check("the command, before and after a look", exits, exits == [1, 1, 0, 0])
cases.end()
