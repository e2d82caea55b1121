"""A task makes a refused "45 days" again, unwarned, once a lawyer has changed the figure and the word before it.

With `--control` the lawyer changes only the figure.
"""

# open: refusal-beside-an-edit

import sys

from _cluster import ADA, edit, servers, text
from _peers import end, new, ok, token

p, BOT = servers()[0], token("bot", "agent")
doc = new(p, ADA, "The Buyer shall pay within 30 days of the invoice.")[0]
ok(p, ADA, doc + "/reverts", {"run": edit(p, BOT, doc, "30 days", "45 days", task="net-45")[1]["run"]})
edit(p, ADA, doc, "within 30", "within 35" if "--control" in sys.argv else "no later than 35")
status, reply = edit(p, BOT, doc, "35 days", "45 days", task="net-45")
end("" if status == 409 else f"{status}, warnings {reply.get('warnings')}, {text(p, doc)!r}")
