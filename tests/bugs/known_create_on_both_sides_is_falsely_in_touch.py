"""Five servers are cut three from two, and six machines join the two. One keyed create reaches both sides, and the second side saves an
edit. A read on the first then calls every replica `in_touch`, and lacks that edit. In the control no machine joins.
Two newcomers are enough if the ring puts them side by side.
"""

# needs: time

import time

from _keys import for_each_matter, two_sides
from _peers import call, give_up, token, verdict

ADA = token("ada")
EDIT = {"edits": [{"find": "30", "replace": "90"}], "wait_ms": 1000}


def false_claims(newcomers):
    near, far = two_sides(newcomers)

    def job(create):
        doc = "/docs/" + call(near[0], ADA, "/docs", create)[1].get("id", "none")
        call(far[0], ADA, "/docs", create)
        if call(far[0], ADA, doc + "/edits", EDIT)[1].get("saved"):
            time.sleep(5)
            status, read = call(near[0], ADA, doc)
            return doc, status == 200 and "90" not in read["text"] and all(it["in_touch"] for it in read["replicas"])

    saved = dict(filter(None, for_each_matter(job, 100))) or give_up("the second side saved nothing")
    print(f"{newcomers} joined: {len(saved)} edits saved, {sum(saved.values())} missing from a read with all in touch")
    [peer.stop() for peer in near + far]
    return any(saved.values())


false_claims(0) and give_up("the control made a false claim")
verdict(false_claims(6))
