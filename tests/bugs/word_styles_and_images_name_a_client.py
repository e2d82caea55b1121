"""A file that goes to a party names a former client in its styles, and in its images' own metadata."""

import struct
import zlib

from _peers import verdict
from _word import RELATIONS, Doc, control, field, holders, p, packed, parts, told, word_file


def chunk(kind: bytes, data: bytes) -> bytes:
    return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))


def segment(kind: int, data: bytes) -> bytes:
    return struct.pack(">BBH", 0xFF, kind, len(data) + 2) + data


def tiff(*entries: tuple[int, int, int, int]) -> bytes:
    listed = b"".join(struct.pack("<HHII", *it) for it in entries)
    return b"II*\0\x16\0\0\0PIXELSInitech\0" + struct.pack("<H", len(entries)) + listed + bytes(4)


IMAGES = {
    "png": b"\x89PNG\r\n\x1a\n" + chunk(b"tEXt", b"Author\0Initech") + chunk(b"IDAT", b"PIXELS") + chunk(b"IEND", b""),
    "jpg": b"\xff\xd8"
    + segment(0xE1, b"Exif\0\0" + tiff((274, 3, 1, 6), (315, 2, 8, 14)))
    + segment(0xFE, b"Initech")
    + segment(0xDA, b"")
    + b"PIXELS\xff\0\xff\xd9Initech",
    "gif": b"GIF89a" + bytes(7) + b"!\xfe\x07Initech\0," + bytes(10) + b"\x06PIXELS\0;",
    "tif": tiff((273, 4, 1, 8), (279, 4, 1, 6), (315, 2, 8, 14)),
    "emf": struct.pack("<I36x4s16xII20x", 1, b" EMF", 4, 88) + b"Initech\0PIXELS",
    "svg": b'<svg xmlns="http://www.w3.org/2000/svg" xmlns:i="urn:i" i:file="Initech"><title>Initech</title><text>PIXELS</text></svg>',
}
STYLES = (
    '<w:style w:type="paragraph" w:styleId="Heading1"><w:name w:val="heading 1"/><w:aliases w:val="Initech Head"/></w:style>'
    '<w:style w:type="paragraph" w:styleId="InitechClause"><w:name w:val="Initech Clause"/><w:rPr><w:b/></w:rPr></w:style>'
    '<w:style w:type="paragraph" w:styleId="Level2"><w:name w:val="Level 2"/><w:basedOn w:val="InitechClause"/></w:style>'
)


def with_images(images: dict[str, bytes]) -> str:
    shapes = [f'<w:r><w:pict><v:shape><v:imagedata r:id="{it}"/></v:shape></w:pict></w:r>' for it in images]
    fields = field('STYLEREF "Initech Clause"', "Pay."), field(r'TOC \t "Level 2,2,Initech Clause,1"', "Pay.")
    body = [p("Pay.", props=f'<w:pStyle w:val="{it}"/>') for it in ("Heading1", "InitechClause", "Level2")]
    all = parts(word_file(*body, p(*fields, *shapes), styles=STYLES))
    links = "".join(f'<Relationship Id="{it}" Type="{RELATIONS}/image" Target="image.{it}"/>' for it in images)
    all["word/_rels/document.xml.rels"] = all["word/_rels/document.xml.rels"].replace("</Rel", links + "</Rel")
    return packed(all | {f"word/image.{it}": data.decode(errors="surrogateescape") for it, data in images.items()})


doc = Doc(with_images(IMAGES))
control(len(holders(doc.export()["docx"], "Initech")) == len(IMAGES) + 2)
sent = doc.send()
print(holders(sent, "Initech"), back := told(doc.take(sent)))
faults = [
    holders(sent, "Initech"),
    len(holders(sent, "PIXELS")) != len(IMAGES) or not holders(sent, "\x01\x12\0\x03\0\0\0\x01\0\x06"),
    not holders(sent, '"heading 1"')
    or not holders(sent, '"Level 2"')
    or Doc(sent).view("markdown") != doc.view("markdown"),
    back["runs"] or back["not_applied"],
    not doc.take(packed({name: it.replace("PIXELS", "PIXELZ") for name, it in parts(sent).items()}))["not_applied"],
    Doc(with_images({"webp": b"RIFF\xff\0\0\0WEBPInitech"})).attempt("/exports", to="Acme")[0] != 409,
]
print(faults)
verdict(any(faults))
