"""The length of `find` is not counted as work, so a long quote is folded on the event loop, and some characters take
over 2 GiB.
"""

# needs: release, memory

import http.client
import json
import time

from _peers import new, ok, token, up, verdict
from _probes import Watch, address

p = up()[0]
ada, bad = token("ada"), False
doc, _ = new(p, ada, "Pay within 30 days.")
for name, find in (
    ("10 million Chinese characters", "契" * 10_000_000),
    ("10 million of the Arabic ligature U+FDFA", "\ufdfa" * 10_000_000),
):
    c = http.client.HTTPConnection(*address(p), timeout=50)
    body = json.dumps({"edits": [{"find": find, "replace": ""}]}, ensure_ascii=False).encode()
    with Watch(p) as watch:
        try:
            c.request("POST", f"/v1{doc}/edits", body, {"Authorization": "Bearer " + ada})
            status = c.getresponse().status
        except (OSError, http.client.HTTPException):
            status = 0
    print(f"a quote of {name}: {status}; {watch}")
    bad |= watch.died or watch.work > 1
    if watch.died:
        verdict(True)
    time.sleep(2)
ok(p, ada, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
verdict(bad)
