"""A person reverts an agent's run. The agent is taken back, and then the person. The agent's text shows again."""

from _peers import new, ok, token, up, verdict

P = up()[0]
ada = token("ada")
doc, _ = new(P, ada, "The fee is $100.")
run = ok(P, token("bot", "agent"), doc + "/edits", {"edits": [{"find": "$100", "replace": "$900"}]})["run"]
ok(P, token("bob"), doc + "/reverts", {"run": run})
for author in "bot", "bob":
    ok(P, ada, doc + "/reverts", {"author": author})
print(text := ok(P, ada, doc)["text"])
verdict("$900" in text)
