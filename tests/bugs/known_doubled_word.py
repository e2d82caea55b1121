"""An agent deletes a phrase and streams its first word again, a lawyer corrects that word, and the revert shows the
word twice.
"""

from _peers import new, ok, token, up, verdict

a = up()[0]
ada, bot = token("ada"), token("bot", "agent")
doc, base = new(a, ada, "6. Mutual Compliance.")
run = ok(a, bot, doc + "/runs", {"label": "x"})["run"]
for who, delete, insert, more in ((bot, 17, "", {"run": run}), (bot, 0, "Mutual", {"run": run}), (ada, 1, "m", {})):
    base = ok(a, who, doc + "/edits", {"base": base, "edits": [{"at": 3, "delete": delete, "insert": insert}], **more})[
        "version"
    ]
ok(a, ada, doc + "/reverts", {"run": run})
end = ok(a, ada, doc)["text"]
print(repr(end))
verdict(end.lower().count("mutual") != 1 or "mutual" not in end)
