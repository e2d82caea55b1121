"""The relay finds its caller with work that does not grow with the machine's other sockets."""

import socket
import subprocess
import sys

from _cluster import Peer, caller_of
from _network import HOST
from _peers import KIDS, verdict


def bytes_read():
    return int(open("/proc/self/io").readline().split()[1])


others = [socket.create_server((HOST, 0)) for _ in range(500)]
server = socket.create_server((HOST, 0))
bystander, caller = Peer("bystander", relayed=False), Peer("caller", relayed=False)
for peer, listener in ((bystander, others[0]), (caller, server)):
    dial = f"import socket; socket.create_connection({listener.getsockname()}).recv(1)"
    peer.process = subprocess.Popen([sys.executable, "-c", dial])
    KIDS.append(peer.process)
other, conn = others[0].accept()[0], server.accept()[0]
before = bytes_read()
found = [caller_of(other), caller_of(conn)]
read = bytes_read() - before
print("callers:", [peer and peer.name for peer in found], "bytes read:", read)
verdict(found != [bystander, caller] or read > 10_000)
