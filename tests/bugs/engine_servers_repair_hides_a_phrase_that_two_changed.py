"""Ann makes `fees` into `tax rate`. While a reviewer takes that edit back and a colleague changes the old word, Ann and
Lee each change one of the new words. The servers' repair hides what both typed, and no report says so.
In the control the colleague does nothing.
"""

import time

from _engine import Doc
from _peers import need, verdict


def keeps_their_letters(colleague_types):
    doc = Doc("Pay fees now.\n")
    run = doc.edit("ann", 4, 4, "tax rate")
    doc.revert(first=run["change"], last=run["change"])
    if colleague_types:
        doc.edit("bob", 8, 0, "1")
    later = doc.edit("ann", 11, 1, "io", base=run["version"])
    doc.edit("lee", 7, 0, "able", base=later["version"])
    time.sleep(0.5)
    places = doc.get("/places")
    print(repr(doc.text()), [(it.get("why") or it["kind"], it["text"]) for it in places["check"] + places["places"]])
    return "able" in doc.text()


need(keeps_their_letters(False), "the control")
verdict(not keeps_their_letters(True))
