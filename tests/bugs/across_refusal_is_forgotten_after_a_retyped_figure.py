"""A person takes back “45 days”. A colleague tries 60 there, and types 30 again. The task then makes “45 days” again.

With `--control` the colleague changes another word of the sentence.
"""

import sys

from _cluster import ADA, edit, servers, text
from _peers import end, need, new, ok, token

p, BOT, BOB, TEXT = servers()[0], token("drafter", "agent"), token("bob"), "The Buyer shall pay within 30 days."
doc = new(p, ADA, TEXT)[0]
ok(p, ADA, doc + "/reverts", {"run": edit(p, BOT, doc, "30 days", "45 days", task="net-45")[1]["run"]})
old, tried = ("Buyer", "Customer") if "--control" in sys.argv else ("30", "60")
edit(p, BOB, doc, old, tried)
edit(p, BOB, doc, tried, old)
need(text(p, doc) == TEXT, "the text is not as it was")
status = edit(p, BOT, doc, "30 days", "45 days", task="net-45")[0]
end(f"{status}, and the text is {text(p, doc)!r}" if text(p, doc) != TEXT else "")
