"""The refusal of `not` to `~~not~~` says "delete them first". If one does, the word is struck, and the redline has no tracked
change: Reject All gives the reversed clause. In one request the receipt says `changed: false`, and the run has no passage.

In the control the new word is `~~never~~`.
"""

from _peers import verdict
from _word import Doc, clause, control, r, settled, word_file


def is_hidden(word, together):
    doc = Doc(word_file(clause("Seller is not liable."), clause("Pay in ", r("30", "<w:strike/>"), "60 days.")))
    before, _ = doc.view(), doc.send()
    edits = [{"find": "not liable", "replace": "liable"}, {"find": "is liable", "replace": f"is ~~{word}~~ liable"}]
    reply = doc.edit(*edits) if together else [doc.edit(it) for it in edits][-1]
    passages = doc.get(f"/runs/{reply['run']}/passages")["passages"]
    rejected = Doc(settled(doc.export(to="Acme", since="sent")["docx"], False)).view()
    print(doc.view().split("\n")[0], reply["changed"], len(passages), "Reject All:", rejected.split("\n")[0])
    return rejected != before or not passages or not reply["changed"]


control(not is_hidden("never", True))
verdict(is_hidden("not", True) | is_hidden("not", False))
