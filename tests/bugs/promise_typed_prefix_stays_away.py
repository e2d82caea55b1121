"""Someone types `non-` before a word and later overwrites that word, and an agent overwrites the result. With both
overwrites taken back, the word must have its `non-` again.
"""

from _peers import new, ok, token, up, verdict

peer, LEE, BOT = up()[0], token("lee"), token("bot", "agent")
doc, _ = new(peer, LEE, "The Supplier shall 60 receipt year under this Agreement.")


def edit(tok, at, delete, insert):
    base = ok(peer, tok, doc)["version"]
    return ok(peer, tok, doc + "/edits", {"base": base, "edits": [{"at": at, "delete": delete, "insert": insert}]})


edit(LEE, 22, 0, "non-")
overwrite = edit(LEE, 19, len("60 non-receipt"), "without unless")["change"]
run = edit(BOT, 19, len("without unless"), "thirty")["run"]
ok(peer, LEE, doc + "/reverts", {"first": overwrite, "last": overwrite})
ok(peer, LEE, doc + "/reverts", {"run": run, "include_unseen": True})
print(text := ok(peer, LEE, doc)["text"])
verdict("60 non-receipt year" not in text)
