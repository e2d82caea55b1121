"""Once an agent has written enough replies in one thread, nobody can list the document's comments."""

from _peers import call, new, ok, token, up, verdict

p = up()[0]
ada, bot = token("ada"), token("bot", "agent")
doc, _ = new(p, ada, "Pay within 30 days.")
thread = ok(p, bot, doc + "/comments", {"find": "Pay", "text": "Notes"})["comment"]
ok(p, ada, doc + "/comments", {"find": "30", "text": "Too short."})
replies, taken, status = f"{doc}/comments/{thread}/replies", 0, 0
while taken < 5000 and status != 413:
    # A control character takes six bytes of JSON.
    status, _ = call(p, bot, replies, {"text": "x" + "\x01" * 9999, "wait_ms": 0})
    taken += status < 300
answered = call(p, ada, replies, {"text": "Stop."})[0]
status, listed = call(p, ada, doc + "/comments")
print(f"{taken} replies were taken, then a lawyer's got {answered} and the list {status}")
verdict([len(it["replies"]) for it in listed.get("comments", [])] != [taken + 1, 0])
