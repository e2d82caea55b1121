"""Python's `rewrite` of a Word document's view deletes its page breaks, or writes Markdown's signs into the contract."""

# open: clients-28

import base64

from _peers import verdict
from _user import python_client
from _word import ADA, P, clause, control, p, r, word_file

retract = python_client()
client = retract.Client(P["url"], ADA)
FEES = ("Pay ", r("500", "<w:b/>"), " in 30 days.")
SCHEDULE = p('<w:r><w:br w:type="page"/></w:r>', "Schedule")


def is_exact(first, view):
    doc, _ = client.import_word("t", base64.b64decode(word_file(first(*FEES), SCHEDULE)))
    before, seen = doc.read().text, doc.read(view=view)
    with doc.run("x") as run:
        try:
            run.rewrite(seen, seen.text.replace("30", "45"))
        except (retract.Refused, ValueError):
            return doc.read().text == before
    print(first.__name__, view, ascii(doc.read().text))
    return doc.read().text == before.replace("30", "45")


control(is_exact(p, None) and is_exact(clause, "numbered"))
got = [is_exact(p, "numbered"), is_exact(clause, "markdown")]
verdict(not all(got))
