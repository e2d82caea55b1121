"""A sweep of whoever made a document from a Word file rejects the file's tracked changes, although they are the text it was created with."""

from _cluster import text
from _peers import give_up, ok, token, verdict
from _word import P, deleted, inserted, p, word_file

peer, ada = P, token("ada")


def trial(name, *law):
    bot = token(name, "agent")
    file = word_file(p("Pay in 30 days."), p(*law, " law applies."))
    doc = "/docs/" + ok(peer, bot, "/docs", {"title": "t", "docx": file, "from": "Acme"})["id"]
    created = text(peer, doc)
    ok(peer, bot, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    ok(peer, ada, "/sweeps", {"author": name})
    print(repr(created), "->", repr(text(peer, doc)))
    return text(peer, doc) != created


if trial("first", "English"):
    give_up("the control failed")
verdict(trial("second", deleted("English"), inserted("Irish")))
