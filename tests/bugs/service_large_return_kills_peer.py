"""A Word document of 9 million characters comes in and goes out. When that very file comes back, it ends a peer that may use 2 GiB."""

# needs: release, memory

from _peers import call, ok, verdict
from _probes import alive, mib
from _scale import prose
from _word import ADA, P, p, word_file


def comes_back(size):
    file = word_file(*map(p, prose(size).split("\n\n")))
    doc = "/docs/" + ok(P, ADA, "/docs", {"title": "Lease", "docx": file, "from": "Acme"})["id"]
    sent = ok(P, ADA, doc + "/exports", {"to": "Acme"})["docx"]
    status, reply = call(P, ADA, doc + "/imports", {"docx": sent, "from": "Acme"})
    print(size, "characters:", status, reply.get("error"), "peak MiB:", mib(P))
    return status


verdict(comes_back(3_000_000) not in (201, 202) or comes_back(9_000_000) != 413 or not alive(P))
