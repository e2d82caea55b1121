"""Five servers. A token is revoked on one that has just been cut off, and then makes documents on the others, which hand some on
and drop their copies before they hear. Those get no `created` mark.
"""

# needs: time

from _cluster import ADMIN, cluster, cut, heal, settle, status
from _peers import call, ok, token, until, verdict, wait_for

P, ADA, EVE = cluster(5), token("ada"), token("eve")
cut(P[:1], P[1:])
call(P[0], ADMIN, "/tokens/revoke", {"token": EVE}, timeout=0.3)
wait_for(lambda: call(P[0], EVE, "/me")[0] == 401, 20, "no revocation")
made = [ok(p, EVE, "/docs", {"title": "t", "text": "Void.", "wait_ms": 0}) for p in P[1:] * 15]
homes = sum(home["machine"] != P[0].name for it in made for home in it["replicas"])
held = lambda: sum(it["documents"] for it in status(P[1])["peers"] if it["machine"] != P[0].name)
# Copies whose homes include the silent server stay, so this only gives the others time to go.
until(lambda: held() <= homes, 8)
heal()
settle(P, 60)
wait_for(lambda: all(call(p, EVE, "/me")[0] == 401 for p in P), 30, "the revocation did not spread")
unmarked = lambda: [it for it in made if not ok(P[2], ADA, f"/docs/{it['id']}/places")["check"]]
until(lambda: not unmarked(), 10)
print(len(unmarked()), "of", len(made), "have no mark")
verdict(unmarked())
