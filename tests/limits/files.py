"""Word files of any size."""

from __future__ import annotations

import base64
import io
import zipfile

SCHEMAS = "http://schemas.openxmlformats.org"
TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"


def run(words: str, props: str = "") -> str:
    return f"<w:r>{props and f'<w:rPr>{props}</w:rPr>'}<w:t>{words}</w:t></w:r>"


def paragraphs(text: str, props: str = "") -> str:
    start = props and f"<w:pPr>{props}</w:pPr>"
    return "".join(f"<w:p>{start}{run(line)}</w:p>" for line in text.splitlines() if line)


def word_file(body: str, **others: str) -> str:
    """In base64. `others` are the insides of further parts, such as `styles`."""

    def links(targets: dict[str, str]) -> str:
        kinds = f"{SCHEMAS}/officeDocument/2006/relationships"
        each = (f'<Relationship Id="{kind}" Type="{kinds}/{kind}" Target="{to}"/>' for kind, to in targets.items())
        return f'<Relationships xmlns="{SCHEMAS}/package/2006/relationships">{"".join(each)}</Relationships>'

    main, file = f'<Override PartName="/word/document.xml" ContentType="{TYPE}"/>', io.BytesIO()
    with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as parts:
        parts.writestr("[Content_Types].xml", f'<Types xmlns="{SCHEMAS}/package/2006/content-types">{main}</Types>')
        parts.writestr("_rels/.rels", links({"officeDocument": "word/document.xml"}))
        parts.writestr("word/_rels/document.xml.rels", links({name: f"{name}.xml" for name in others}))
        for name, inside in {"document": f"<w:body>{body}</w:body>", **others}.items():
            root = f'<w:{name} xmlns:w="{SCHEMAS}/wordprocessingml/2006/main">'
            parts.writestr(f"word/{name}.xml", f"{root}{inside}</w:{name}>")
    return base64.b64encode(file.getvalue()).decode()
