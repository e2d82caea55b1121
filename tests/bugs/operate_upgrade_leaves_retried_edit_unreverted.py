"""After the upgrade, a revert of a run leaves its words if ff5ea87e had merged its keyed edit with a retry on another peer.

That release showed such an edit once, and a revert of either copy's run took it back. `BACKUP` was made by its unchanged
program: a cut-off peer took the keyed edit `30` to `45` in two documents, and the cut healed. In `RETRIED`, the other side
had got the same request. In the control, `ONCE`, it had not. A folder that is upgraded in place behaves the same.
"""

import base64
import zlib
from pathlib import Path

from _cluster import ADA, server, servers, text_or_error
from _peers import TMP, end, need, ok, run

ONCE = "/docs/f8e148dfb6fdef22baf0c633c31d51ed", "ec75d046cce5ab3f"
RETRIED = "/docs/08f2bb366e42fbfb7f9c1f43dccd99f4", "1ca415d07ead1335"
BACKUP = """
eNqFkw1Q02YYgN8kbdoOkRZOcdq6ymDCnK3Q1rY65w+I1J0gyKZMbzNtA3Rg4ZpwDO9UQMcEEXE6QFHmEM+JsuLP/AFUOETFwRA8dOfBVua8CcifgjgR
tzRgx/C8fZfku3zf+77JmzyPhaQthIEGFAB+XpcgR/iPyuealwwNbTnwln9L/b5+DQbsaBTYMsPC14SjOE3oY0mqCH2EeP8oHzZ6ghcPPCdwUcAII4Hr
NsTHWWiA0mfPbzz+/s9TtxAUDQChQqlRE3qtei7ha/RT+xn2nCissyp3tHSk/tLZWXYEabyb8p4ulfDYiqEmTB9HD1XX9Pw9kPv8SUNGCIV1ztwe6adU
KVW+KrVBqdVqtHMeZR2+fKi86rv8qgkAGIIhHJwwGEiKAr6FjI81GQgKUXBpEx1L8ixMkybSyDNYSIImjcBl+rE3jOCAMK+HYCiKAtdZCpjHPeQoKEMe
lKSlXbiS5DrZEl+bkdAa2xNmnecSuMD/Lh5NUNEklYfuQtnmp4AzHzgu+wtmz14XsvSBLaSoTXr7RMWb7RXc+r5uX3HRpJubS9xUAqnPvEMi3bQzXhX6
uiBtQeQd998/Lgj3ODa86+Kiy6EXVAulgcbMe0SUYMVeZ+OA39VLq0MLZF4fSBJeePv3BU+t9OXLrievKT9dkspbHr/48fGN7zcBN8Xc0fSQlhHrhYHD
f2xOjtm2QhqcV1ZxbqUCOjMnzlMvaWiRlaYmF55sEq/SXdtU/fnRGXKntYJv79ruyPAXQ5F0jV7Ys2Vy4PwPrY17Jz6rqAmQVP016B7g1SV3fqbtULtf
y21ON1nddBcK66f7HhNln+0XqfsoXCzggGYrrF2g1eCnTvKP8Hpzaw9yaPILWuxj/yqe4jYAt5VEkjTRREebzFLFHKmRSKJkgCpVzAGG0nwfHkVb4mJI
atEyNmVRMwKe2CQUc8N4wEN4KAYIvxCzY+KCI8wND3Nm1mAauh7F+IBOYBddAQGnpBykKEvtxqfIqA2kmaYkXmxFSQ1ANg84wPxg5gSMuTATAooM9+m3
uq5MjLQQbII0xmQ2UlxXNovrA8DltNkW77Ot7XBxhFA0YaEpjoiN4cwAe1kQ5JNWoSMkljRH0dFj6zgxz8NbvUuzkadtQb+dHe7xKOu9qqiWhHb9gI5I
dUNrk4+Vqha5zUrlWavDARtn1GBxzpOntxus6Xaj7DuvWpXJWlVcedF2Y+g/VrHro2qBcLxLbdX27cr2ncmZNxmhEId0I2nwerU4cWYD6fAKe+mVfeaw
bjFfnGPxNvuMinMeqRxp8PxBLmx7Y3B79perWqN37BbML2g9dzTrYcLNwLr7xxf69CV+HTT0U3HSnhz1MiJLcvnX1YdXFq0YTNtI5k09P/1SSnZxkSiQ
ln9KbN+98/6BS71Puwd0/XLO3HcHzlw3x3s/FH1TvzAxuAbTrkOX1YW1Ns/0/yy9QR719tIMSpxV/tHG9PkRudM+OYg3JJ7eLzME/B/vKGi4aIQ+C1HH
mfks6VNGIJtS9XrSA4LK8JeUz9Kw4bMiEHiF8czXMh6m6ndyYC2UsCWEKXb4HFSz84MC/d5xOI9BlcF5hr69sns8zagLG4KK7AXDl+dteoXlMUUYlvEm
sfSrUXD/HfzROWKr9Z2Xm/8AQOAxZw==
"""

Path(TMP, "backup").write_bytes(zlib.decompress(base64.b64decode(BACKUP)))
need(run("restore", "--dir", server(1)["dir"], TMP + "/backup").returncode == 0, "no restore")
peer = servers()[0]


def stays(doc, name):
    need(text_or_error(peer, doc) == "Pay within 45 days.", "the restored text differs")
    inserted = ok(peer, ADA, f"{doc}/runs/{name}")["inserted"]
    reply = ok(peer, ADA, doc + "/reverts", {"run": name})
    said = {field: reply.get(field) for field in ("state", "changed", "redundant", "kept", "check")}
    print(f"the run inserted {inserted}; its revert says {said}; the text is {text_or_error(peer, doc)!r}")
    after = text_or_error(peer, doc)
    ok(peer, ADA, f"{doc}/reverts/{reply['revert']}/undo", {})
    return (after, text_or_error(peer, doc)) != ("Pay within 30 days.", "Pay within 45 days.")


need(not stays(*ONCE), "the control")
end("the reverted run's words stay, unreported" if stays(*RETRIED) else "")
