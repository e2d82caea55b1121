"""A file that e710879b sent comes back with a sum and a citation, and then once more, only saved again. That is no repeat: it makes
an untracked run that writes `\\[[4\\](b)](b)`. In the control the upgraded peer sent the file."""

# open: files-4
# needs: e710879b

import base64
import io
import zipfile

from _operate import ADA, end, need, text
from _peers import new, ok
from _upgrade import NEW, OLD, cluster_of, packed

P, THEIRS = cluster_of(NEW, OLD, NEW), "fee of 12*30*5 under [4](b)"


def is_repeat(sender):
    doc, _ = new(sender, ADA, "The fee is due.\n")
    sent = ok(sender, ADA, doc + "/exports", {"to": "Acme"})
    file = zipfile.ZipFile(io.BytesIO(base64.b64decode(sent["docx"])))
    for words in THEIRS, THEIRS + '</w:t><w:t xml:space="preserve">':
        docx = packed({it: file.read(it).decode().replace("fee is", words + " is") for it in file.namelist()})
        told = ok(P[0], ADA, f"{doc}/imports?after={sent['after']}", {"docx": docx, "from": "Acme", "base": "sent"})
        print(told["repeated"], [it.get("untracked") for it in told["runs"]], repr(text(P[0], doc)))
    return told["repeated"]


need(is_repeat(P[0]), "the control")
end("" if is_repeat(P[1]) else "a file that was only saved again changes the text")
