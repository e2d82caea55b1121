"""A token that was revoked, and whose author was removed, writes through someone's offline laptop, and servers that
know both take its edits unmarked.
"""

import subprocess
import time

from _cluster import ADMIN, Peer, cluster, cut, heal, settle, text
from _peers import R, call, give_up, new, ok, token, until, verdict, wait_for

a, b, c = peers = cluster(3)
laptop = Peer("ada-laptop", "ada")
laptop.join = peers
laptop.start()
ada, bot = laptop.token, token("bot", "agent")
doc, _ = new(a, ada, "Pay within 30 days.", authors=["ada", "bot"])
wait_for(
    lambda: (
        subprocess.run(
            [R, "pin", doc[6:], "--url", laptop["url"], "--token", ada], check=False, capture_output=True
        ).returncode
        == 0
    ),
    20,
    "no pin",
)
settle(peers)
cut([laptop], peers)
time.sleep(3)
ok(a, ADMIN, "/tokens/revoke", {"token": bot})["saved"] and ok(a, ada, doc + "/share", {"authors": ["ada"]})[
    "saved"
] or give_up("not saved")
code = call(laptop, bot, doc + "/edits?stale=true", {"wait_ms": 100, "edits": [{"find": "30", "replace": "999"}]})[0]
call(laptop, ada, doc + "/edits?stale=true", {"wait_ms": 100, "edits": [{"find": "Pay", "replace": "Settle"}]})
heal()
until(lambda: "Settle" in text(a, doc), 15)
end, marks = text(a, doc), ok(a, ada, doc + "/places")
print(
    "the revoked token's edit got",
    code,
    "| the servers now read",
    repr(end),
    "| marks:",
    len(marks["places"] + marks["check"]),
)
verdict(
    end != "Settle within 999 days." or [(it["why"], it["text"]) for it in marks["check"]] != [("unauthorized", "999")]
)
