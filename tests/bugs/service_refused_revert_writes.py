"""A revert of an author that is refused with a 4xx has already undone that author's reverts."""

from _peers import call, new, ok, token, up, verdict
from _probes import text

p = up()[0]
ada, ben, agent = token("ada"), token("ben"), token("drafter", "agent", "--reviewer")
doc, _ = new(p, ada, "Pay within 30 days. The law of England applies. Notices go by post.")
bens = ok(p, ben, doc + "/edits", {"edits": [{"find": "England", "replace": "Scotland"}]})["run"]
adas = ok(p, ada, doc + "/edits", {"edits": [{"find": "post", "replace": "email"}]})["run"]
ok(p, agent, doc + "/reverts", {"run": bens})
ok(p, agent, doc + "/edits", {"edits": [{"find": "30", "replace": "90"}]})
bad, other = False, ok(p, ada, f"{doc}/runs/{adas}/passages")["passages"][0]["id"]
for passage in (other, other[:6]):  # another run's passage, and a shortened ID
    before = ok(p, ada, doc)
    status, reply = call(p, ada, doc + "/reverts", {"author": "drafter", "choices": {passage: "keep"}})
    after = ok(p, ada, doc)
    print(status, reply.get("error"), "\n  before:", before["text"], "\n  after: ", after["text"])
    bad |= 400 <= status < 500 and before["version"] != after["version"]
ok(p, ada, doc + "/reverts", {"author": "drafter"})
verdict(bad or text(p, ada, doc) != "Pay within 30 days. The law of Scotland applies. Notices go by email.")
