"""An agent adds a last paragraph. Lee adds one of his own before it. The agent's revert takes the blank line above Lee's
paragraph and leaves one below it, so as Markdown his words join the last clause's paragraph.

In the control a further clause follows.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
TEXT = "1. Pay in 30 days.\n\n2. Keep all records.\n"
a = cluster()[0]


def is_joined(first):
    doc = new(a, ADA, first)[0]
    made = ok(a, BOT, doc + "/edits", {"edits": [{"find": "records.", "replace": "records.\n\nInterest applies."}]})
    ok(
        a,
        LEE,
        doc + "/edits",
        {"base": made["version"], "edits": [{"at": len(TEXT) - 1, "insert": "\n\nTax is extra."}]},
    )
    ok(a, KIM, doc + "/reverts", {"run": made["run"]})
    print(repr(text(a, doc)))
    return text(a, doc) != first.replace("records.", "records.\n\nTax is extra.")


if is_joined(TEXT + "\n3. Sign here.\n"):
    give_up("the control")
verdict(is_joined(TEXT))
