"""Usual forms of NO_PROXY keep some of the clients from the proxy, and not the others.

It runs in namespaces of its own, where a peer has a host name and an address that is not loopback's.
"""

# needs: build

# needs: openssl
import os
import socket
import subprocess
import sys
import threading

if len(sys.argv) == 1:
    network = "ip link set lo up && ip addr add 10.9.0.1/32 dev lo"
    if subprocess.call(["unshare", "-rnm", "sh", "-c", network]):
        sys.exit(2)
    os.execvp(
        "unshare", ["unshare", "-rnm", "sh", "-c", network + ' && exec "$0" "$1" inside', sys.executable, __file__]
    )

from _cluster import ADMIN, found
from _peers import KEY, KIDS, ROOT, TMP, R, give_up, verdict, wait_for

URL, CERT = "https://p1.office.test:7400", TMP + "/cert.pem"
shell = """echo '10.9.0.1 p1.office.test' > hosts && mount --bind hosts /etc/hosts && openssl req -x509 -newkey rsa:2048 \
-nodes -keyout key.pem -out cert.pem -subj /CN=x -addext subjectAltName=DNS:p1.office.test"""
if subprocess.call(shell, shell=True, cwd=TMP, stderr=subprocess.DEVNULL):
    give_up("no host name or certificate")
found(TMP + "/m")
line = f"peer --dir {TMP}/m --key {KEY} --machine m --listen 127.0.0.1:7300 --http {URL[8:]} --tls-cert {CERT}"
KIDS.append(subprocess.Popen([R, *line.split(), "--tls-key", TMP + "/key.pem"], stderr=subprocess.DEVNULL))
proxy, asked = socket.create_server(("127.0.0.1", 3128)), threading.Event()


def refuse():
    while True:
        with proxy.accept()[0] as conn:
            asked.set()
            conn.recv(4096)
            conn.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")


threading.Thread(target=refuse, daemon=True).start()
NODE = f'import {{ Client }} from "{ROOT}/clients/typescript/dist/index.js";'
CLIENTS = {
    "commands": [R, "status", "--url", URL, "--token", ADMIN],
    "Python": [sys.executable, "-c", f"import retract; list(retract.Client(['{URL}'], '{ADMIN}').documents())"],
    "Node": ["node", "--input-type=module", "-e", f'{NODE} await new Client(["{URL}"], "{ADMIN}").documents().next()'],
}
ENV = {"PATH": os.environ["PATH"], "PYTHONPATH": f"{ROOT}/clients/python/src", "HTTPS_PROXY": "http://127.0.0.1:3128"}
ENV |= {"SSL_CERT_FILE": CERT, "NODE_EXTRA_CA_CERTS": CERT}


def goes_straight(line, no_proxy):
    asked.clear()
    child = subprocess.Popen(
        line, env=ENV | {"NO_PROXY": no_proxy}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    KIDS.append(child)
    wait_for(lambda: asked.is_set() or child.poll() is not None, 40, "a client did not end")
    child.kill()
    child.wait()
    return not asked.wait(0.1)


def straight(no_proxy):
    names = [name for name, line in CLIENTS.items() if goes_straight(line, no_proxy)]
    print(no_proxy, "is heeded by", names)
    return len(names)


wait_for(
    lambda: (
        subprocess.run(CLIENTS["commands"], env={"SSL_CERT_FILE": CERT}, capture_output=True, check=False).returncode
        in (0, 3)
    ),
    30,
    "no peer",
)
if straight(".other.test") != 0 or straight(".office.test") != 3:
    give_up("the page's own form failed, or the TypeScript client is not built")
verdict(any(0 < straight(form) < 3 for form in ("office.test", "*.office.test", "p1.office.test:7400")))
