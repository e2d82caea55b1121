"""Eve is walled off, runs her old `retract import FOLDER` again, and reads why a reviewer has since taken back a change.

A repeated keyed create describes the import's runs as they are now, and does not ask whether the caller may still read.
With `--control` she changes the file first, so that it is no repeat.
"""

import base64
import sys
from pathlib import Path

from _cluster import ADA, ADMIN, cli, servers
from _peers import TMP, call, end, need, ok, token
from _word import inserted, p, r, word_file

peer, EVE, SECRET = servers()[0], token("eve"), "Our client will go up to 9 million"
folder = Path(TMP, "inbox")
folder.mkdir()


def bring(price: str) -> str:
    (folder / "offer.docx").write_bytes(base64.b64decode(word_file(p(r("The price is "), inserted(price)))))
    return cli(peer, EVE, "import", str(folder), "--json").stdout


need("offer" in bring("12 million"), "the import failed")
doc = "/docs/" + ok(peer, EVE, "/docs")["docs"][0]["id"]
matter = ok(peer, ADA, "/matters", {"name": "Heron", "members": {"eve": "edit"}})["matter"]
ok(peer, EVE, doc + "/file", {"matter": matter})
need(not ok(peer, ADMIN, f"/matters/{matter}/walls", {"author": "eve", "walled": True})["unconfirmed"], "unconfirmed")
theirs = next(run for run in ok(peer, ADA, doc + "/runs")["runs"] if run["kind"] == "outside")
ok(peer, ADA, doc + "/reverts", {"run": theirs["run"], "reason": SECRET})
need(call(peer, EVE, doc + "/runs")[0] == 403, "the wall is not up")
said = bring("13 million" if "--control" in sys.argv else "12 million")
end(f"a walled person is shown “{SECRET}”, which was written after the wall" if SECRET in said else "")
