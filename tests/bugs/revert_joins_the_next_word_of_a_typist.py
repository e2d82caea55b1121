"""A revert brings words back behind a typist's last key, a space, and hides their own as its double. His next word joins them."""
# open: typist-after-a-revert

from _peers import new, ok, token, up, verdict

peer, ada, bob = up()[0], token("ada"), token("bob")
doc, _ = new(peer, ada, "The cap is $500,000 in total.\n")


def splice(who: str, at: int, delete: int, insert: str) -> str:
    edit = {"base": ok(peer, who, doc)["version"], "edits": [{"at": at, "delete": delete, "insert": insert}]}
    return str(ok(peer, who, doc + "/edits", edit)["run"])


deletion = splice(ada, 19, 9, "")
for at, key in enumerate(" a ", 19):
    splice(bob, at, 0, key)
ok(peer, ada, doc + "/reverts", {"run": deletion})
for at, key in enumerate("year", 22):
    splice(bob, at, 0, key)
print(repr(text := ok(peer, ada, doc)["text"]))
verdict("year in total" not in text)
