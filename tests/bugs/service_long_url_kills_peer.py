"""One request with a URL of about 65,530 bytes, and no token, kills each peer that has to pass it on."""

# needs: release

import os
import socket

from _peers import TMP, new, token, up, verdict
from _probes import UPGRADE, address, alive, text

peers = up(5)
ada = token("ada")
doc, _ = new(peers[0], ada, "Pay within 30 days.")
for peer in peers:
    for _n in range(8):  # made-up IDs, so that the peer is no home of at least one
        path = f"/v1/docs/{os.urandom(16).hex()}/live?x="
        try:
            with socket.create_connection(address(peer), 10) as s:
                s.sendall(f"GET {path.ljust(65_530, 'a')} HTTP/1.1\r\n{UPGRADE}".encode())
                s.recv(100)
        except OSError:
            break
    if not alive(peer):
        break
dead = [p["name"] for p in peers if not alive(p)]
print("dead peers:", dead)
for name in dead[:1]:
    print(
        *[line.strip()[:200] for line in open(f"{TMP}/{name}.log") if "panic" in line or "valid URI" in line], sep="\n"
    )
verdict(bool(dead) or any(text(p, ada, doc) != "Pay within 30 days." for p in peers))
