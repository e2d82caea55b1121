"""A server of the last release must follow an answer that an upgraded one has recorded with its `previewed`, and must not take that for
a sighting which shows all other work to be later.
"""

# needs: time, last

from _cluster import edit, kill, ready, safe, server, start, text_or_error
from _peers import LAST, call, end, need, new, ok, token, until

P = a, old, c = [server(n) for n in (1, 2, 3)]
start([a, c], P)
start([old], P, binary=LAST)
ready(*P)
ada, bot = token("ada"), token("bot", "agent")
both = new(a, ada, "Pay in 30 days.")[0]
adas = "/docs/" + ok(a, ada, "/docs", {"title": "t", "text": "Pay in 30 days.", "authors": ["ada", "bot"]})["id"]
for doc in both, adas:
    need(edit(a, bot, doc, "30", "60")[1]["saved"], "the edit is not saved")
safe(a, 3)
# An early release's sweep of `bot` has no record, and so is unsure of everything.
sweep, bob = "/sweeps/s1c-2gIv9YYi45xMTs0DYecwNib3QA____________AavJ_N2uNAN3aHk", token("bob")
asked = ok(a, bob, sweep)
need([len(it["unsure"]) for it in asked["docs"]] == [1], "the sweep does not ask")
is_complete = ok(a, bob, sweep + "/resume", {"unsure": "take", "previewed": asked["preview"]})["complete"]
kill(a)
until(lambda: call(old, ada, sweep)[1].get("docs"), 30)
states = sorted((it["state"], len(it["unsure"])) for it in ok(old, ada, sweep + "/resume", {})["docs"])
found = (is_complete, states, text_or_error(old, both), text_or_error(old, adas))
end("" if found == (True, [("pending", 1), ("reverted", 0)], "Pay in 30 days.", "Pay in 60 days.") else str(found))
