"""For scripts about the upgrade from the last release."""

import base64
import io
import zipfile

from _cluster import FOUNDED, ready, safe, server, start
from _peers import KEY, LAST, R

OLD, NEW, NUMBERS = LAST, R, iter(range(1, 250))


def cluster_of(*binaries):
    FOUNDED.discard(KEY)
    peers = [server(next(NUMBERS)) for _ in binaries]
    for peer, binary in zip(peers, binaries, strict=True):
        start([peer], peers, binary=binary)
    ready(*peers)
    safe(peers[0], len(peers))
    return peers


def packed(parts):
    with zipfile.ZipFile(out := io.BytesIO(), "w") as file:
        [file.writestr(name, data) for name, data in parts.items()]
    return base64.b64encode(out.getvalue()).decode()


def word_file(body):
    at, kind = "http://schemas.openxmlformats.org/", "application/vnd.openxmlformats-"
    types = f'<Default Extension="rels" ContentType="{kind}package.relationships+xml"/>'
    types += f'<Override PartName="/word/document.xml" ContentType="{kind}officedocument.wordprocessingml.document.main+xml"/>'
    main = (
        f'<Relationship Id="r" Type="{at}officeDocument/2006/relationships/officeDocument" Target="word/document.xml"/>'
    )
    return packed(
        {
            "[Content_Types].xml": f'<Types xmlns="{at}package/2006/content-types">{types}</Types>',
            "_rels/.rels": f'<Relationships xmlns="{at}package/2006/relationships">{main}</Relationships>',
            "word/document.xml": f'<w:document xmlns:w="{at}wordprocessingml/2006/main"><w:body>{body}</w:body></w:document>',
        }
    )
