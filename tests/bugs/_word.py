"""Tools for the scripts about Word files: they build small files, send them round, and accept or reject all as Word does."""

import base64
import io
import sys
import xml.etree.ElementTree as ET
import zipfile
from xml.sax.saxutils import escape

from _peers import call, ok, token, up

SCHEMAS = "http://schemas.openxmlformats.org/"
RELATIONS = SCHEMAS + "officeDocument/2006/relationships"
MAIN = SCHEMAS + "wordprocessingml/2006/main"
SPACES = f'xmlns:w="{MAIN}" xmlns:r="{RELATIONS}" xmlns:m="{SCHEMAS}officeDocument/2006/math" xmlns:v="urn:schemas-microsoft-com:vml"'
W, BODY = "{%s}" % MAIN, "word/document.xml"
THEIRS = 'w:id="900" w:author="Bob" w:date="2026-03-01T10:00:00Z"'
PEERS = up()
P, ADA = PEERS[0], token("ada")


def control(holds, why="the control is wrong"):
    if not holds:
        print("setup failed:", why)
        sys.exit(2)


def r(words, props=""):
    return f'<w:r>{props and f"<w:rPr>{props}</w:rPr>"}<w:t xml:space="preserve">{escape(words)}</w:t></w:r>'


def p(*pieces, props=""):
    inside = "".join(it if it.startswith("<") else r(it) for it in pieces)
    return f"<w:p>{props and f'<w:pPr>{props}</w:pPr>'}{inside}</w:p>"


def clause(*pieces, level=0, num=1):
    return p(*pieces, props=f'<w:numPr><w:ilvl w:val="{level}"/><w:numId w:val="{num}"/></w:numPr>')


def inserted(words):
    return f"<w:ins {THEIRS}>{words if words.startswith('<') else r(words)}</w:ins>"


def deleted(words):
    runs = words if words.startswith("<") else r(words)
    runs = (
        runs.replace("<w:t ", "<w:delText ").replace("</w:t>", "</w:delText>").replace("w:instrText", "w:delInstrText")
    )
    return f"<w:del {THEIRS}>{runs}</w:del>"


def field(code, shown):
    sign = '<w:r><w:fldChar w:fldCharType="%s"/></w:r>'
    code = f'<w:r><w:instrText xml:space="preserve"> {escape(code)} </w:instrText></w:r>'
    return sign % "begin" + code + sign % "separate" + (shown if shown.startswith("<") else r(shown)) + sign % "end"


def bookmark(name, words, number=1):
    return f'<w:bookmarkStart w:id="{number}" w:name="{name}"/>{r(words)}<w:bookmarkEnd w:id="{number}"/>'


def symbol(font, code):
    return f'<w:r><w:sym w:font="{font}" w:char="{code}"/></w:r>'


def note(number):
    return f'<w:r><w:footnoteReference w:id="{number}"/></w:r>'


def notes(*texts):
    sign = "<w:r><w:footnoteRef/></w:r>"
    return "".join(f'<w:footnote w:id="{n}">{p(sign, " " + it)}</w:footnote>' for n, it in enumerate(texts, 1))


def cell(words, props=""):
    inside = words if words.startswith("<") else p(words) if words else "<w:p/>"
    return f"<w:tc><w:tcPr>{props}</w:tcPr>{inside}</w:tc>"


def row(*cells, props=""):
    inside = "".join(it if it.startswith("<w:tc>") else cell(it) for it in cells)
    return f"<w:tr>{props and f'<w:trPr>{props}</w:trPr>'}{inside}</w:tr>"


def table(*rows, columns=2):
    grid = '<w:gridCol w:w="2400"/>' * columns
    return f"<w:tbl><w:tblPr/><w:tblGrid>{grid}</w:tblGrid>{''.join(rows)}</w:tbl>"


def section(*margins, more=""):
    named = "".join(f'<w:{it[:6]}Reference w:type="{it[8:] or "default"}" r:id="{it[:7]}"/>' for it in margins)
    return f"<w:sectPr>{named}{more}</w:sectPr>"


LEVEL = '<w:lvl w:ilvl="%d"><w:start w:val="1"/><w:numFmt w:val="%s"/><w:lvlText w:val="%s"/></w:lvl>'
LEVELS = LEVEL % (0, "decimal", "%1.") + LEVEL % (1, "decimal", "%1.%2") + LEVEL % (2, "lowerLetter", "(%3)")
NUMBERING = (
    f'<w:abstractNum w:abstractNumId="0">{LEVELS}</w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>'
    '<w:num w:numId="2"><w:abstractNumId w:val="0"/><w:lvlOverride w:ilvl="0"><w:startOverride w:val="1"/></w:lvlOverride></w:num>'
)


def word_file(*body, links=(), **others):
    """A Word file in base64. `others` are the insides of further parts, such as `footnotes` or `header1`."""
    listed = lambda items: f'<Relationships xmlns="{SCHEMAS}package/2006/relationships">{items}</Relationships>'
    others, body, kind = {"numbering": NUMBERING, **others}, "".join(body), "application/vnd.openxmlformats-"
    related = "".join(
        f'<Relationship Id="link{n}" Type="{RELATIONS}/hyperlink" Target="{it}" TargetMode="External"/>'
        for n, it in enumerate(links)
    )
    types = f'<Override PartName="/{BODY}" ContentType="{kind}officedocument.wordprocessingml.document.main+xml"/>'
    end = "" if body.endswith("</w:sectPr>") else "<w:sectPr/>"
    all = {BODY: f"<w:document {SPACES}><w:body>{body}{end}</w:body></w:document>"}
    for name, inside in others.items():
        sort = name.rstrip("0123456789")
        root = {"header": "hdr", "footer": "ftr"}.get(sort, sort)
        all[f"word/{name}.xml"] = f"<w:{root} {SPACES}>{inside}</w:{root}>"
        related += f'<Relationship Id="{name}" Type="{RELATIONS}/{sort}" Target="{name}.xml"/>'
        types += (
            f'<Override PartName="/word/{name}.xml" ContentType="{kind}officedocument.wordprocessingml.{sort}+xml"/>'
        )
    default = f'<Default Extension="rels" ContentType="{kind}package.relationships+xml"/><Default Extension="xml" ContentType="application/xml"/>'
    return packed(
        {
            "[Content_Types].xml": f'<Types xmlns="{SCHEMAS}package/2006/content-types">{default}{types}</Types>',
            "_rels/.rels": listed(f'<Relationship Id="r1" Type="{RELATIONS}/officeDocument" Target="{BODY}"/>'),
            "word/_rels/document.xml.rels": listed(related),
            **all,
        }
    )


def packed(all):
    out = io.BytesIO()
    with zipfile.ZipFile(out, "w") as file:
        [
            file.writestr(zipfile.ZipInfo(name), data.encode(errors="surrogateescape"), zipfile.ZIP_DEFLATED)
            for name, data in all.items()
        ]
    return base64.b64encode(out.getvalue()).decode()


def parts(docx):
    file = zipfile.ZipFile(io.BytesIO(base64.b64decode(docx)))
    return {name: file.read(name).decode(errors="surrogateescape") for name in file.namelist()}


def altered(docx, *swaps):
    """The file with each pair's first string replaced by its second, in whichever part has it."""
    all = parts(docx)
    for old, new in swaps:
        control(any(old in data for data in all.values()), f"the export lacks {old}")
        all = {name: data.replace(old, new) for name, data in all.items()}
    return packed(all)


def answered(docx, *answers):
    """The file with an answer of theirs in each thread, in the text's order."""
    for n, words in enumerate(answers):
        said = f'<w:p w14:paraId="1000000{n}">{r(words)}</w:p>'
        said = f'<w:comment w:id="5{n}" w:author="Bob" w:date="2026-03-01T10:0{n}:00Z">{said}</w:comment>'
        link = f'<w15:commentEx w15:paraId="1000000{n}" w15:paraIdParent="7E00000{n}" w15:done="0"/>'
        mark = f'<w:commentReference w:id="{n}"/>'
        docx = altered(
            docx,
            ("</w:comments>", said + "</w:comments>"),
            ("</w15:commentsEx>", link + "</w15:commentsEx>"),
            (mark, f'{mark}</w:r><w:r><w:commentReference w:id="5{n}"/>'),
        )
    return docx


def holders(docx, words):
    return [name for name, data in parts(docx).items() if words in data]


def settled(docx, accept, author=None):
    """The file with all changes, or one author's, accepted or rejected. A paragraph whose mark goes joins the next."""
    goes, stays = (W + "del", W + "ins") if accept else (W + "ins", W + "del")

    by = f"[@{W}author='{author}']" if author else ""
    is_meant = lambda it: author in (None, it.get(W + "author"))

    def settle(node):
        kept, carried = [], []
        for it in list(node):
            if it.tag == goes and is_meant(it) or it.find(f"{W}trPr/{goes}{by}") is not None:
                continue
            if it.tag == W + "sdt" and kept and kept[-1].tag == f"{W}customXml{goes[-3:].title()}RangeStart":
                it.tag, it[:] = stays, list(it.find(W + "sdtContent"))
            joins = it.find(f"{W}pPr/{W}rPr/{goes}{by}") is not None
            if it.tag == W + "pPr" and (change := it.find(W + "pPrChange")) is not None:
                it.remove(change)
                if not accept:
                    it[:] = [*change[0], *(own for own in it if own.tag in (W + "rPr", W + "sectPr"))]
            if it.tag == W + "tcPr" and (change := it.find(W + "tcPrChange")) is not None:
                it[:] = [own for own in it if own is not change] if accept else list(change[0])
            settle(it)
            it.tag = {W + "delText": W + "t", W + "delInstrText": W + "instrText"}.get(it.tag, it.tag)
            if joins:
                carried += [own for own in it if own.tag != W + "pPr"]
            elif it.tag == W + "p":
                at = len(it.findall(W + "pPr"))
                it[at:at], carried = carried, []
                kept.append(it)
            elif it.tag != W + "tbl" or it.find(f".//{W}tr") is not None:
                kept += list(it) if it.tag == stays and is_meant(it) else [it]
        node[:] = kept

    all = parts(docx)
    for name in all:
        if name.startswith(tuple("word/" + it for it in ("document", "foot", "end", "header"))):
            settle(root := ET.fromstring(all[name]))
            all[name] = ET.tostring(root, encoding="unicode")
    return packed(all)


ET.register_namespace("w", MAIN)
ET.register_namespace("r", RELATIONS)


def words_of(node):
    return "".join(it.text or "" for it in node.iter(W + "t"))


def lines(docx, part=BODY):
    return [words_of(it) for it in ET.fromstring(parts(docx)[part]).iter(W + "p")]


def shape(docx):
    """The body: a string for each paragraph, and a list of rows for each table."""

    def blocks(node):
        grid = lambda it: [[blocks(own) for own in tr.findall(W + "tc")] for tr in it.findall(W + "tr")]
        return [words_of(it) if it.tag == W + "p" else grid(it) for it in node if it.tag in (W + "p", W + "tbl")]

    return blocks(ET.fromstring(parts(docx)[BODY])[0])


class Doc:
    def __init__(self, docx=None, **more):
        self.made = ok(P, ADA, "/docs", {"title": "t", **({"docx": docx} if docx else {}), **more})
        self.path = "/docs/" + self.made["id"]

    def get(self, rest=""):
        return ok(P, ADA, self.path + rest)

    def post(self, rest, **body):
        return ok(P, ADA, self.path + rest, body)

    def attempt(self, rest, **body):
        return call(P, ADA, self.path + rest, body)

    def text(self):
        return self.get()["text"]

    def view(self, view="numbered"):
        return self.get("?view=" + view)["text"]

    def edit(self, *edits, **more):
        return self.post("/edits", edits=list(edits), **more)

    def replace(self, find, replace):
        return self.edit({"find": find, "replace": replace})

    def cut(self, words):
        read = self.get()
        return self.edit({"at": read["text"].index(words), "delete": len(words)}, base=read["version"])

    def export(self, **body):
        return self.post("/exports", **body)

    def send(self, **body):
        return self.export(to="Acme", **body)["docx"]

    def take(self, docx, **body):
        return self.post("/imports", docx=docx, **{"from": "Acme", **body})


def told(answer):
    """All that an import reports."""
    return {
        "runs": [(it.get("outside"), "untracked" if it.get("untracked") else "tracked") for it in answer["runs"]],
        "not_applied": [(it["kind"], it["text"]) for it in answer["not_applied"]],
        "warnings": [it["kind"] for it in answer["warnings"]],
        "comments": answer["comments"],
    }
