"""Five servers are cut three from two, and four machines join the two. A job with a keyed create and a keyed edit runs on one side, and is
repeated on the other. Both say that the edit is saved, and after the heal it shows twice with no mark. In the control no machine joins.
"""

# needs: time

import time

from _cluster import heal, settle, text
from _keys import for_each_matter, is_once_or_marked, two_sides
from _peers import call, give_up, ok, token, verdict

ADA = token("ada")
EDIT = {"edits": [{"find": "days.", "replace": "days. A fee of $500 is due."}], "key": "add-fee", "wait_ms": 1000}


def doubled(newcomers):
    near, far = two_sides(newcomers)

    def job(create):
        answers = []
        for peer in near[0], far[0]:
            doc = "/docs/" + ok(peer, ADA, "/docs", create)["id"]
            answers.append(call(peer, ADA, doc + "/edits" + "?resent=true" * len(answers), EDIT)[0])
        return doc, answers

    jobs = for_each_matter(job)
    heal()
    settle(near + far, 90)
    time.sleep(5)
    twice = [(doc, answers) for doc, answers in jobs if text(near[0], doc).count("$500") > 1]
    print(
        f"{newcomers} joined: {len(twice)} of {len(jobs)} show the edit twice, after { {str(it) for _, it in twice} }"
    )
    for doc, _ in twice[:1]:
        print(repr(text(near[0], doc)), "marks:", [it["why"] for it in ok(near[0], ADA, doc + "/places")["check"]])
    unmarked = [doc for doc, _ in twice if not is_once_or_marked([near[0], far[0]], doc, "$500")]
    [peer.stop() for peer in near + far]
    return twice, unmarked


doubled(0)[0] and give_up("the control doubled an edit")
verdict(doubled(4)[1])
