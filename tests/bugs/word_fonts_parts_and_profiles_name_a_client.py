"""A file that goes to a party names a former client in unused fonts, in the names of its parts, and in colour profiles."""

import posixpath
import re
import struct
import zlib
from urllib.parse import unquote

from _peers import verdict
from _word import RELATIONS, SCHEMAS, Doc, clause, control, holders, p, packed, parts, r, section, told, word_file

TAGS = struct.pack(">I4sII4sII", 2, b"desc", 156, 8, b"rTRC", 164, 8)
PROFILE = struct.pack(">I32x4s44x44s", 172, b"acsp", b"Initech") + TAGS + b"Initech\0COLOURS\0"


def chunk(kind: bytes, data: bytes) -> bytes:
    return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))


def segment(number: int, piece: bytes) -> bytes:
    return struct.pack(">BBH12sBB", 0xFF, 0xE2, len(piece) + 16, b"ICC_PROFILE", number, 2) + piece


def font(name: str, slot: str = "ascii") -> str:
    return f'<w:rFonts w:{slot}="{name}"/>'


def style(name: str, inside: str, base: str = "Normal") -> str:
    return f'<w:style w:type="paragraph" w:styleId="{name}"><w:name w:val="{name}"/><w:basedOn w:val="{base}"/><w:rPr>{inside}</w:rPr></w:style>'


def link(name: str, kind: str, target: str) -> str:
    return f'<Relationship Id="{name}" Type="{RELATIONS}/{kind}" Target="{target}"/>'


IMAGES = {
    "Initech%20logo.v2.png": b"\x89PNG\r\n\x1a\n"
    + chunk(b"iCCP", b"Initech\0\0" + zlib.compress(PROFILE))
    + chunk(b"IEND", b""),
    "Initech/image1.jpg": b"\xff\xd8" + segment(1, PROFILE[:150]) + segment(2, PROFILE[150:]) + b"\xff\xd9",
    "image2.tif": b"II*\0\xb4\0\0\0" + PROFILE + struct.pack("<HHHIII", 1, 34675, 7, 172, 8, 0),
}
USED = ["Own Run", "Own Base", "Own Theme", "Own Bullet", "Own Header"]
STYLES = style("Clause", font("Own Base")) + style("Level2", "", "Clause") + style("Quote", font("Initech Serif"))
LEVEL = f'<w:lvl w:ilvl="0"><w:numFmt w:val="bullet"/><w:lvlText w:val="o"/><w:rPr>{font("Own Bullet")}</w:rPr></w:lvl>'
LISTS = "".join(
    f'<w:abstractNum w:abstractNumId="{n}">{it}</w:abstractNum>'
    for n, it in enumerate([LEVEL, LEVEL.replace("Own", "Initech")])
)
TABLE = "".join(
    f'<w:font w:name="{it} Run"><w:altName w:val="Initech"/><w:embedRegular r:id="{it[0]}"/></w:font>'
    for it in ("Own", "Initech")
)
THEME = '<a:majorFont><a:latin typeface="Initech Display"/></a:majorFont><a:minorFont><a:latin typeface="Own Theme"/><a:font script="Jpan" typeface="Initech Mincho"/></a:minorFont>'


def original(words: str) -> str:
    shapes = [f'<w:r><w:pict><v:shape><v:imagedata r:id="i{n}"/></v:shape></w:pict></w:r>' for n in range(len(IMAGES))]
    body = [
        p(r("Pay in 30 days.", font("Own Run")), r(words, font("Initech Gothic", "eastAsia")), *shapes),
        p("Notice is by post.", props='<w:pStyle w:val="Level2"/>'),
        clause(r("Ohio law applies.", font("minorHAnsi", "asciiTheme"))),
        section("header1"),
    ]
    lists = LISTS + '<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>'
    all = parts(
        word_file(*body, styles=STYLES, numbering=lists, fontTable=TABLE, header1=p(r("Draft", font("Own Header"))))
    )
    links = "".join(link(f"i{n}", "image", it) for n, it in enumerate(IMAGES)) + link("t", "theme", "theme.xml")
    all["word/_rels/document.xml.rels"] = all["word/_rels/document.xml.rels"].replace("</Rel", links + "</Rel")
    embedded = link("O", "font", "fonts/font1.odttf") + link("I", "font", "fonts/font2.odttf")
    all |= {
        "word/theme.xml": f'<a:theme xmlns:a="{SCHEMAS}drawingml/2006/main"><a:themeElements><a:fontScheme>{THEME}</a:fontScheme></a:themeElements></a:theme>',
        "word/_rels/fontTable.xml.rels": f'<Relationships xmlns="{SCHEMAS}package/2006/relationships">{embedded}</Relationships>',
        "word/fonts/font1.odttf": "OWN GLYPHS",
        "word/fonts/font2.odttf": "Initech",
        "old/styles.xml": "<Initech/>",
        **{"word/" + unquote(it): data.decode(errors="surrogateescape") for it, data in IMAGES.items()},
    }
    moved = lambda text: text.replace("header1.xml", "InitechHeader.xml")
    return packed({moved(name): moved(it) for name, it in all.items()})


def contents(docx: str) -> bytes:
    all = "".join(name + it for name, it in parts(docx).items()).encode(errors="surrogateescape")
    return all + zlib.decompressobj().decompress(all.split(b"iCCP")[1].split(b"\0\0", 1)[1])


def is_linked(docx: str) -> bool:
    all = parts(docx)
    folder = lambda name: posixpath.dirname(posixpath.dirname(name))
    named = [
        posixpath.join(folder(name), it) for name in all for it in re.findall('(?:Target|PartName)="(.*?)"', all[name])
    ]
    return {unquote(it).lstrip("/") for it in named} <= all.keys()


doc = Doc(original(" Promptly."))
own = doc.export()["docx"]
control(b"Initech Serif" in contents(own) and contents(own).count(b"COLOURS") == 3 and is_linked(own))
doc.replace("30", "45")
sent = doc.send()
print(holders(sent, "Initech"), list(parts(sent)), back := told(doc.take(sent)))
faults = [
    b"Initech" in contents(sent),
    [it for it in [*USED, "OWN GLYPHS"] if not holders(sent, it)],
    contents(sent).count(b"COLOURS") != 3 or contents(sent).count(b"rTRC") != 3,
    not is_linked(sent) or Doc(sent).view("markdown") != doc.view("markdown"),
    back["runs"] or back["not_applied"],
    not holders(Doc(original(" 至急")).send(), "Initech Gothic"),
]
print(faults)
verdict(any(faults))
