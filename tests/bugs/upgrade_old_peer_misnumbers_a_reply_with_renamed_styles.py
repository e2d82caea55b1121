"""An upgraded peer sends a file, with made-up names for its styles. A peer of the last release takes the reply, and their new sub-clause 2.1
becomes clause 3 on every peer. In the controls one release does both."""

# needs: last

import base64
import io
import re
import zipfile

from _cluster import ADA
from _peers import end, need, ok
from _upgrade import NEW, OLD, cluster_of, packed, word_file

P, AT, NAMES = cluster_of(NEW, OLD, NEW), "http://schemas.openxmlformats.org/", ["FirmClause", "FirmItem"]


def parts(docx):
    file = zipfile.ZipFile(io.BytesIO(base64.b64decode(docx)))
    return {it: file.read(it).decode() for it in file.namelist()}


LINE = '<w:p><w:pPr><w:pStyle w:val="%s"/></w:pPr><w:r><w:t>%s</w:t></w:r></w:p>'
FILE = parts(word_file("".join(LINE % (NAMES[n % 2], it) for n, it in enumerate(["Fees", "Pay.", "Law", "English."]))))
styles = levels = links = ""
for n, (name, label) in enumerate(zip(NAMES, ["%1.", "%1.%2"], strict=True)):
    listed = f'<w:pPr><w:numPr><w:ilvl w:val="{n}"/><w:numId w:val="1"/></w:numPr></w:pPr>'
    styles += f'<w:style w:type="paragraph" w:styleId="{name}"><w:name w:val="{name}"/>{listed}</w:style>'
    levels += f'<w:lvl w:ilvl="{n}"><w:start w:val="1"/><w:numFmt w:val="decimal"/><w:pStyle w:val="{name}"/>'
    levels += f'<w:lvlText w:val="{label}"/></w:lvl>'
lists = f'<w:abstractNum w:abstractNumId="0">{levels}</w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>'
for name, inside in ("styles", styles), ("numbering", lists):
    FILE[f"word/{name}.xml"] = f'<w:{name} xmlns:w="{AT}wordprocessingml/2006/main">{inside}</w:{name}>'
    links += f'<Relationship Id="{name}" Type="{AT}officeDocument/2006/relationships/{name}" Target="{name}.xml"/>'
FILE["word/_rels/document.xml.rels"] = f'<Relationships xmlns="{AT}package/2006/relationships">{links}</Relationships>'


def is_right(sender, taker):
    doc = "/docs/" + ok(sender, ADA, "/docs", {"title": "t", "docx": packed(FILE)})["id"]
    sent = ok(sender, ADA, doc + "/exports", {"to": "Acme"})
    body = (reply := parts(sent["docx"]))["word/document.xml"]
    first, second = re.findall("<w:p[ >].*?</w:p>", body)[:2]
    reply["word/document.xml"] = body.replace(
        second, second + first.replace("Fees", "Tax") + second.replace("Pay", "Due")
    )
    told = ok(taker, ADA, f"{doc}/imports?after={sent['after']}", {"docx": packed(reply), "from": "Acme"})
    view = ok(P[0], ADA, f"{doc}?view=numbered&after={told['after']}")["text"]
    print(repr(view), [(it["kind"], it["text"]) for it in told["not_applied"]])
    return "2. Tax\n2.1 Due.\n3. Law" in view


need(is_right(P[0], P[0]) and is_right(P[1], P[1]), "the controls")
end("" if is_right(P[0], P[1]) else "their new clause has another level")
