"""An agent moves clause 2 behind the last clause. Lee adds a paragraph to that clause, from the end of its line. The agent's
revert carries Lee's paragraph into clause 1, with an empty report.

In the control a further clause follows.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
TEXT = "1. Pay in 30 days.\n\n2. Send it by post.\n\n3. Keep all records.\n"
a = cluster()[0]


def is_carried(first, quoted=False):
    doc = new(a, ADA, first)[0]
    run = ok(a, BOT, doc + "/edits", {"edits": [{"move": {"clause": "2"}, "after": {"clause": "3"}}]})["run"]
    read, added = ok(a, LEE, doc), "\n\nBurn them in 2030."
    edit = {"at": read["text"].index("records.") + 8, "insert": added}
    edit = {"find": "records.", "replace": "records." + added} if quoted else edit
    ok(a, LEE, doc + "/edits", {"base": read["version"], "edits": [edit]})
    reply = ok(a, KIM, doc + "/reverts", {"run": run})
    print(repr(text(a, doc)), reply["kept"], reply["check"])
    return text(a, doc) != first.replace("records.", "records." + added)


if is_carried(TEXT + "\n4. Sign here.\n"):
    give_up("the control")
verdict(is_carried(TEXT) | is_carried(TEXT, quoted=True) | is_carried(TEXT.rstrip()))
