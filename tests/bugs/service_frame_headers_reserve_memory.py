"""A live socket with no token gets 32 MiB set aside on a frame header's word alone, so 70 of them kill a peer that may
allocate 2 GiB.
"""

# needs: release

import struct

from _live import Live
from _peers import new, token, up, verdict
from _probes import alive, mib

p = up()[0]
ada = token("ada")
doc, _ = new(p, ada, "Terms")
sockets, most = [], 0
try:
    while len(sockets) < 100:
        sockets.append(Live(p, doc, None, 60))
        sockets[-1].sock.sendall(struct.pack("!BBQI", 0x81, 0xFF, 32 << 20, 0) + b"{")
        most = max(most, mib(p, "VmData"))
except OSError:
    pass
print(f"{len(sockets)} sockets sent 15 bytes each; the peer had allocated {most} MiB; alive: {alive(p)}")
verdict(not alive(p) or Live(p, doc, ada, 60).get("welcome")["text"] != "Terms")
