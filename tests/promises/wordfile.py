"""As much of a .docx as the stories need: making one, reading its two texts, and answering it as the other side."""

import base64
import io
import re
import xml.etree.ElementTree as ET
import zipfile

NS = "http://schemas.openxmlformats.org/wordprocessingml/2006/main"
W, BODY = "{" + NS + "}", "word/document.xml"
PACKAGE = "http://schemas.openxmlformats.org/package/2006"


def pack(parts: dict[str, str]) -> str:
    with zipfile.ZipFile(data := io.BytesIO(), "w") as z:
        for name, text in parts.items():
            z.writestr(zipfile.ZipInfo(name), text)
    return base64.b64encode(data.getvalue()).decode()


def unpack(docx: str) -> dict[str, str]:
    with zipfile.ZipFile(io.BytesIO(base64.b64decode(docx))) as z:
        return {name: z.read(name).decode() for name in z.namelist()}


def run(text: str, tag: str = "t") -> str:
    return f'<w:r><w:{tag} xml:space="preserve">{text}</w:{tag}></w:r>'


def make(text: str) -> str:
    body = "".join(f"<w:p>{run(line)}</w:p>" for line in text.splitlines())
    main = "application/vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"
    return pack({
        "[Content_Types].xml": f'<Types xmlns="{PACKAGE}/content-types"><Default Extension="rels" '
        f'ContentType="application/vnd.openxmlformats-package.relationships+xml"/><Override PartName="/{BODY}" ContentType="{main}"/></Types>',
        "_rels/.rels": f'<Relationships xmlns="{PACKAGE}/relationships"><Relationship Id="rId1" Target="{BODY}" '
        'Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument"/></Relationships>',
        BODY: f'<w:document xmlns:w="{NS}"><w:body>{body}</w:body></w:document>',
    })  # fmt: skip


def answer(docx: str, changes: list[tuple[str | None, str, str]]) -> str:
    """Each change is (author or None for a silent one, old word, new word). The old word must stand in an untracked run."""
    parts = unpack(docx)
    for i, (author, old, new) in enumerate(changes):
        by = f'w:author="{author}" w:date="2027-01-04T09:30:00Z"'
        tracked = (
            f'</w:t></w:r><w:del w:id="{9000 + 2 * i}" {by}>{run(old, "delText")}</w:del>'
            f'<w:ins w:id="{9001 + 2 * i}" {by}>{run(new)}</w:ins><w:r><w:t xml:space="preserve">'
        )
        assert parts[BODY].count(old) == 1
        parts[BODY] = (
            parts[BODY].replace("<w:t>", '<w:t xml:space="preserve">').replace(old, tracked if author else new)
        )
    return pack(parts)


def text(docx: str, without: str = "del") -> str:
    """With all changes accepted, or with `without="ins"` rejected. Tracked paragraph marks are not read."""

    def words(node: ET.Element) -> str:
        if node.tag == W + without:
            return ""
        return (node.text or "") if node.tag in (W + "t", W + "delText") else "".join(map(words, node))

    return "".join(words(p) + "\n" for p in ET.fromstring(unpack(docx)[BODY]).iter(W + "p"))


def authors(docx: str) -> list[str]:
    return sorted(set(re.findall(r'w:author="([^"]*)"', unpack(docx)[BODY])))
