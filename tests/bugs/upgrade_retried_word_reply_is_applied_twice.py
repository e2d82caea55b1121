"""A keyed import of a reply gets `cut_off` on an upgraded peer, and is saved by a retry on one of the last release. The heal doubles it."""
# needs: time, last

import base64
import io
import zipfile

import _cluster
from _cluster import FOUNDED, Peer, cut, heal, settle, text
from _peers import LAST, R, call, give_up, new, ok, token, until, verdict, wait_for

ADA, OLD, RIGHT = token("ada"), LAST, "The Seller is not liable.\n"


def is_once(*binaries):
    FOUNDED.clear()
    peers = [Peer(f"m{len(_cluster.ALL)}") for _ in binaries]
    for peer, binary in zip(peers, binaries, strict=True):
        peer.binary, peer.join = binary, peers
        peer.start()
    settle(peers)
    doc, _ = new(peers[0], ADA, "The Seller is liable.\n")
    sent = zipfile.ZipFile(io.BytesIO(base64.b64decode(ok(peers[0], ADA, doc + "/exports", {"to": "Acme"})["docx"])))
    with zipfile.ZipFile(out := io.BytesIO(), "w") as file:
        [file.writestr(name, sent.read(name).replace(b"is liable", b"is not liable")) for name in sent.namelist()]
    body = {"docx": base64.b64encode(out.getvalue()).decode(), "from": "Acme", "key": "k"}
    settle(peers)
    cut(peers[:1], peers[1:])
    first = call(peers[0], ADA, doc + "/imports", body)[1].get("error", {})
    wait_for(
        lambda: call(peers[1], ADA, doc + "/imports?resent=true", body)[1].get("saved"), 30, "the retry is not saved"
    )
    heal()
    settle(peers)
    until(lambda: text(peers[0], doc) != RIGHT, 5)
    settle(peers)
    print(first.get("code"), first.get("pending"), texts := {text(peer, doc) for peer in peers})
    [peer.stop() for peer in peers]
    return texts == {RIGHT}


if not (is_once(R, R, R) and is_once(OLD, OLD, OLD)):
    give_up("the control is wrong")
verdict(not is_once(R, OLD, OLD))
