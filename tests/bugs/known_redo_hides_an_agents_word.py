"""An agent and a lawyer work over each other in one sentence, in turn on one peer, and both are taken back. The
lawyer corrects one letter. Putting the agent's run back then gives neither its word nor the start of the original. In
the control no letter is corrected.
"""

from _engine import Doc
from _peers import need, verdict


def final_text(corrects):
    doc = Doc("Advance, lien facility destroy elect patent.\n")
    run = doc.open("agent")

    def quote(find, replace):
        doc.post("agent", "/edits", {"run": run, "edits": [{"find": find, "replace": replace}]})

    quote("lien", "exercise $29,500 lien")
    quote("$29,500 lien", "$208,500")
    cut = doc.swap("lee", "exercise $208,500 facility ", "")["change"]
    quote("Advance, destroy elect patent", "Seize")
    undo = doc.undo(doc.revert(run=run))
    doc.revert(first=cut, last=cut)
    redo = doc.undo(undo)
    if corrects:
        doc.swap("lee", "e", "i", before="el")
    reply = doc.undo(redo)
    print(repr(doc.text()), [(it["kind"], it["text"]) for it in reply["kept"]])
    return doc.text()


need("Seize" in final_text(False), "the control is wrong")
verdict("Seize" not in final_text(True))
