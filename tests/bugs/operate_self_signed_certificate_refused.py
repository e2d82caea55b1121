"""The commands refuse a certificate made by `openssl req -x509`, though SSL_CERT_FILE names it. Needs `openssl`."""

# needs: openssl

import contextlib
import http.client
import json
import os
import ssl
import subprocess

from _cluster import ADMIN, cli, server, start
from _peers import NET, TMP, end, need, until

P = [server(i, url=f"https://{NET}{i}:17301") for i in (1, 2, 3)]
cert, key = TMP + "/cert.pem", TMP + "/cert.key"
need(
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-keyout",
            key,
            "-out",
            cert,
            "-subj",
            "/CN=retract",
            "-addext",
            f"subjectAltName=IP:{NET}1,IP:{NET}2,IP:{NET}3",
        ],
        check=False,
        capture_output=True,
    ).returncode
    == 0,
    "no certificate",
)
start(P, P, "--tls-cert", cert, "--tls-key", key)
os.environ["SSL_CERT_FILE"] = cert


def is_ready():
    """Python takes the certificate."""
    c = http.client.HTTPSConnection(NET + "1", 17301, timeout=5, context=ssl.create_default_context())
    with contextlib.suppress(ConnectionError, TimeoutError):
        c.request("GET", "/v1/health")
        return json.load(c.getresponse()).get("ready")


need(until(is_ready, 20), "the peer is not ready")
result = cli(P[0], ADMIN, "status")
print("retract status:", result.returncode, (result.stdout + result.stderr).split("\n")[0])
end("" if result.returncode in (0, 3) else "the command cannot reach the cluster")
