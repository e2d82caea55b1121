"""A file that e710879b sent comes back with a sum and a citation, and then once more, only saved again. That is no repeat: it makes
an untracked run that writes `\\[[4\\](b)](b)`. In the control the upgraded peer sent the file."""

# needs: e710879b

import base64
import io
import zipfile

from _operate import ADA, end, need, text
from _peers import new, ok
from _upgrade import NEW, OLD, cluster_of, packed

P, THEIRS = cluster_of(NEW, OLD, NEW), "fee of 12*30*5 under [4](b)"


def is_repeat(sender, first_taker):
    doc, _ = new(sender, ADA, "The fee is due for 2*3*4 feet.\n")
    sent = ok(sender, ADA, doc + "/exports", {"to": "Acme"})
    file = zipfile.ZipFile(io.BytesIO(base64.b64decode(sent["docx"])))
    for taker, words in (first_taker, THEIRS), (P[0], THEIRS + '</w:t><w:t xml:space="preserve">'):
        docx = packed({it: file.read(it).decode().replace("fee is", words + " is") for it in file.namelist()})
        told = ok(taker, ADA, f"{doc}/imports?after={sent['after']}", {"docx": docx, "from": "Acme", "base": "sent"})
        sent = told
        print(told["repeated"], [it.get("untracked") for it in told["runs"]], repr(text(P[0], doc)))
    return told["repeated"]


need(is_repeat(P[0], P[0]), "the control")
end("" if all(is_repeat(P[1], taker) for taker in P[:2]) else "a file that was only saved again changes the text")
