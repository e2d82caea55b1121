"""One server is down, two save an edit and go down, and one of those loses its disk. It and the stale one answer
without the edit.

In the control the disk is kept.
"""

import shutil
import time

from _cluster import ADA, edit, kill, ready, safe, servers, start, text_or_error
from _peers import end, need, new

P = servers()


def stale_answers(loses_disk: bool) -> list[str]:
    doc = new(P[0], ADA, "Pay in 30 days.")[0]
    need(text_or_error(P[2], doc) == "Pay in 30 days.", "the third server lacks the document")
    safe(P[0], 3)
    kill(P[2])
    need(edit(P[0], ADA, doc, "30", "45")[1]["saved"], "the edit was not saved")
    kill(P[0], P[1])
    if loses_disk:
        shutil.rmtree(P[0]["dir"])
    start([P[0], P[2]], P)
    time.sleep(8)
    answers = [text_or_error(q, doc) for q in (P[0], P[2])]
    start([P[1]], P)
    ready(*P)
    safe(P[0], 3)
    return [it for it in answers if isinstance(it, str) and "45" not in it]


need(not stale_answers(False), "the control is wrong")
stale = stale_answers(True)
end(f"they answer {stale}" if stale else "")
