"""Claims that nobody signed are checked too, so any bearer learns which names are revoked."""

import base64
import json

from _cluster import ADMIN, Peer, cluster
from _peers import call, give_up, ok, token, verdict, wait_for

servers = cluster(3)
laptop = Peer("lee-laptop", "Lee")
laptop.join = servers
laptop.start()
lee, eve, kim = laptop.token, token("Eve"), token("Kim")
ok(servers[0], ADMIN, "/tokens/revoke", {"author": "Eve"})["saved"] or give_up("not saved")


def check(peer, of):
    return call(peer, lee, f"/tokens/check?stub={of[: of.rindex('.') + 23]}")


def made_up(author):
    prefix, own, signature = lee.split(".")
    claims = {**json.loads(base64.urlsafe_b64decode(own + "==")), "author": author}
    return f"{prefix}.{base64.urlsafe_b64encode(json.dumps(claims).encode()).decode().rstrip('=')}.{signature}"


tells = False
for peer in servers[0], laptop:
    wait_for(lambda peer=peer: check(peer, eve) == (200, {"revoked": True}), 60, "a real stub is not known as revoked")
    wait_for(lambda peer=peer: check(peer, kim) == (200, {"revoked": False}), 60, "a real stub is not known as good")
    answers = check(peer, made_up("Eve")), check(peer, made_up("Kim"))
    print(answers)
    tells |= any(status == 200 for status, _ in answers)
verdict(tells)
