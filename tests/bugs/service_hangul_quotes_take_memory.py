"""Folding a text to find a quote takes over 20 bytes for each Hangul character, and twice that if the text has a link, so
three quotes at once take over half of a peer's 2 GiB.
"""

# needs: release, memory

import http.client
import json
from concurrent.futures import ThreadPoolExecutor

from _peers import call, give_up, token, up, verdict
from _probes import address, alive, mib

p = up()[0]
authors = [token("ada"), token("ben"), token("drafter", "agent")]
text = "See [it](x). " + "갑은 을에게 물품대금전액을 즉각 변제한다. " * 410_000
c = http.client.HTTPConnection(*address(p), timeout=120)
body = json.dumps({"title": "t", "text": text}, ensure_ascii=False).encode()
c.request("POST", "/v1/docs", body, {"Authorization": "Bearer " + authors[0]})
doc = json.load(c.getresponse()).get("id") or give_up("no document")
before, edits = mib(p), {"edits": [{"find": "없는 문장", "replace": ""}]}
with ThreadPoolExecutor() as pool:
    replies = list(pool.map(lambda author: call(p, author, f"/docs/{doc}/edits", edits, 300)[0], authors))
print(f"three quotes at once: {replies}; peak {before} MiB before, {mib(p)} MiB after")
verdict(replies != [409] * 3 or not alive(p) or mib(p) - before > 800)
