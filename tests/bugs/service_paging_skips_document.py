"""Paging through the documents leaves out one that someone edits meanwhile, and no reply says so."""

import time

from _peers import give_up, new, ok, token, up, verdict

p = up()[0]
ada, ben = token("ada"), token("ben")
made = [new(p, ada, "Pay within 30 days.")[0][6:] for _ in range(5)]
seen, cursor = [], ""
for number in range(10):
    page = ok(p, ada, "/docs?limit=2" + cursor)
    seen += [d["id"] for d in page["docs"]]
    if page["unreachable"]:
        give_up("a peer is unreachable")
    if number == 0:
        ok(p, ben, f"/docs/{made[0]}/edits", {"edits": [{"find": "30", "replace": "60"}]})
        time.sleep(0.5)
    if not page["next"]:
        break
    cursor = "&cursor=" + page["next"]
print(f"{len(made)} documents were saved before the first page, and the pages hold {len(set(seen))}")
verdict(set(seen) != set(made))
