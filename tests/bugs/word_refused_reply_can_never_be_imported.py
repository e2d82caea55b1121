"""An import gets `cut_off` with no `pending`, so its caller uses the key for another file. After the heal nobody can import the
first file, with any key or none: 409 `key_reused`. In the control the other file has a key of its own."""

# needs: time

import base64
import io
import time
import zipfile

from _cluster import cluster, cut, heal, settle
from _peers import call, give_up, new, ok, strand, token, verdict

ADA, BOB, P = token("ada"), token("bob"), cluster(3)


def reply(sent, words):
    with zipfile.ZipFile(out := io.BytesIO(), "w") as file:
        [file.writestr(zipfile.ZipInfo(it), sent.read(it).replace(b"30 days", words)) for it in sent.namelist()]
    return {"docx": base64.b64encode(out.getvalue()).decode(), "from": "Acme", "base": "sent"}


def is_taken(other_key):
    doc, _ = new(P[0], ADA, "Pay in 30 days.\n")
    sent = zipfile.ZipFile(io.BytesIO(base64.b64decode(ok(P[0], ADA, doc + "/exports", {"to": "Acme"})["docx"])))
    settle(P)
    cut(P[:1], P[1:])
    strand(P[0], ADA, doc + "/imports", {**reply(sent, b"60 days"), "key": "k"})
    ok(P[1], ADA, doc + "/imports", {**reply(sent, b"90 days"), "key": other_key})
    heal()
    settle(P)
    time.sleep(4)
    answers = [call(peer, BOB, doc + "/imports", reply(sent, b"60 days")) for peer in P]
    print([(status, told.get("error", {}).get("code")) for status, told in answers])
    return all(status == 201 for status, _ in answers)


is_taken("other") or give_up("the control")
verdict(not is_taken("k"))
