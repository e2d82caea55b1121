"""`retract edit` says that `10<sup>6</sup>` is not in the text, although `retract print --view numbered` shows it so.

`--control` sends the same quote over HTTP."""

import subprocess
import sys

from _peers import R, ok
from _user import Cases, quote
from _word import ADA, P, p, r, word_file

OLD, NEW, cases = "10<sup>6</sup>", "10<sup>7</sup>", Cases()
file = word_file(p("The cap is 10", r("6", '<w:vertAlign w:val="superscript"/>'), " euros."))
doc = ok(P, ADA, "/docs", {"title": "t", "docx": file})["id"]
if "--control" in sys.argv:
    ok(P, ADA, f"/docs/{doc}/edits", {"edits": [quote(OLD, NEW)]})
else:
    subprocess.run([R, "edit", doc, OLD, NEW, "--url", P["url"], "--token", ADA], check=False)
got = ok(P, ADA, f"/docs/{doc}?view=numbered")["text"]
cases.check("the text", got, NEW in got)
cases.end()
