"""One returned file is imported with `alone` on a server that is cut off, and by a colleague on another. Its words show twice with no mark."""

import base64
import io
import zipfile

from _cluster import cluster, cut, heal, settle, text
from _keys import is_once_or_marked
from _peers import new, ok, token, verdict

a, b, c = P = cluster()
ADA, BEN = token("ada"), token("ben")
doc, _ = new(a, ADA, "Pay in 30 days.\n")
sent = zipfile.ZipFile(io.BytesIO(base64.b64decode(ok(a, ADA, doc + "/exports", {"to": "Acme"})["docx"])))
with zipfile.ZipFile(returned := io.BytesIO(), "w") as file:
    for name in sent.namelist():
        file.writestr(name, sent.read(name).replace(b"30 days.", b"30 days. A fee of $500 is due."))
request = {"docx": base64.b64encode(returned.getvalue()).decode(), "from": "Acme", "wait_ms": 100}
settle(P)
cut([a], [b, c])
first = ok(a, ADA, doc + "/imports?alone=true", request)
ok(b, BEN, doc + "/imports", {**request, "wait_ms": 30_000})
heal()
settle(P)
print(repr(text(b, doc)), ok(b, ADA, doc + "/places")["check"])
was_right = is_once_or_marked(P, doc, "$500")
ok(a, ADA, doc + "/reverts", {"run": first["runs"][0]["run"]})
settle(P)
verdict(not (was_right and text(b, doc).count("$500") == 1 and is_once_or_marked(P, doc, "$500")))
