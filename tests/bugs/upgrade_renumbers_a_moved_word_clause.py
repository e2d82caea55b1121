"""Under f89a2b2c, a Word clause is moved to where one list takes up the count of another. The upgrade changes the numbers.

The same version then has two numberings, by the server that is asked. With `--control` the server is only restarted.
"""

# needs: last

import base64
import io
import signal
import sys
import zipfile

from _cluster import ADA, settle
from _peers import end, ok
from _upgrade import NEW, OLD, cluster_of, packed, word_file

AT = "http://schemas.openxmlformats.org/"
LINES = [(1, "Scope."), (1, "Term."), (2, "Fees."), (2, "Law."), (0, "SCHEDULE 1"), (3, "Help."), (3, "Staff.")]


def contract() -> str:
    listed = '<w:pPr><w:numPr><w:ilvl w:val="0"/><w:numId w:val="%d"/></w:numPr></w:pPr>'
    body = "".join(f"<w:p>{listed % n if n else ''}<w:r><w:t>{words}</w:t></w:r></w:p>" for n, words in LINES)
    file = zipfile.ZipFile(io.BytesIO(base64.b64decode(word_file(body))))
    parts = {it: file.read(it).decode() for it in file.namelist()}
    level = '<w:lvl w:ilvl="0"><w:start w:val="%d"/><w:numFmt w:val="decimal"/><w:lvlText w:val="%%1."/></w:lvl>'
    starts = {1: 1, 2: 3, 3: 1}
    lists = "".join(f'<w:abstractNum w:abstractNumId="{n}">{level % it}</w:abstractNum>' for n, it in starts.items())
    lists += "".join(f'<w:num w:numId="{n}"><w:abstractNumId w:val="{n}"/></w:num>' for n in starts)
    parts["word/numbering.xml"] = f'<w:numbering xmlns:w="{AT}wordprocessingml/2006/main">{lists}</w:numbering>'
    link = f'<Relationship Id="n" Type="{AT}officeDocument/2006/relationships/numbering" Target="numbering.xml"/>'
    parts["word/_rels/document.xml.rels"] = (
        f'<Relationships xmlns="{AT}package/2006/relationships">{link}</Relationships>'
    )
    return packed(parts)


first, other, _ = peers = cluster_of(OLD, OLD, OLD)
made = ok(first, ADA, "/docs", {"title": "t", "docx": contract()})
doc, move = "/docs/" + made["id"], {"move": {"clause": "Help"}, "before": {"clause": "Fees"}}
version = ok(first, ADA, doc + "/edits", {"edits": [move], "base": made["version"]})["version"]
numbered = f"{doc}?view=numbered&at={version}"
before = ok(first, ADA, numbered)["text"]
settle(peers, 90)
first.stop(signal.SIGTERM)
first.start(binary=OLD if "--control" in sys.argv else NEW)
settle(peers, 90)
after, elsewhere = (ok(peer, ADA, numbered)["text"] for peer in (first, other))
end("" if before == after == elsewhere else f"one version was {before!r}, is {after!r}, and elsewhere {elsewhere!r}")
