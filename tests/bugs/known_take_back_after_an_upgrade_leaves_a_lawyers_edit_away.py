"""One agent is taken back on release ff5ea87e, and another after the upgrade. A lawyer's run that both had reverted stays away, and
the first one's run that the second had reverted returns. The control does all of it on this release.
"""

# needs: ff5ea87e

import os

from _operate import cluster, end, init, mint, need, ready, run, safe, start, stop, text
from _peers import R, new, ok


def is_right(binary, n):
    key = f"{init(f'spare{n}')}.old"
    run("init", key, binary=binary)
    ops, ada = mint("ops", "admin", key=key), mint("ada", key=key)
    bots = [mint(name, "agent", "--reviewer", key=key) for name in ("bot", "bot2")]
    P = cluster(range(n, n + 3), key, ops, binary=binary)
    wanted = {}
    for writer, reverters, is_undone, days in (
        (ada, bots, False, 60),
        (ada, bots, True, 30),
        (bots[0], bots[1:], False, 30),
        (bots[0], bots[1:], True, 60),
    ):
        doc, _ = new(P[0], ada, "Pay within 30 days.")
        work = ok(P[0], writer, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
        for reverter in reverters:
            ok(P[0], reverter, doc + "/reverts", {"run": work})
        first = ok(P[0], ada, doc + "/reverts", {"author": "bot"})["revert"]
        if is_undone:
            ok(P[0], ada, f"{doc}/reverts/{first}/undo", {})
        wanted[doc] = f"Pay within {days} days."
    safe(P[0], 3, ops)
    stop(*P)
    start(P, P)
    ready(*P)
    safe(P[0], 3, ops)
    got, undone = {}, set()
    for doc in wanted:
        second = ok(P[0], ada, doc + "/reverts", {"author": "bot2"})["revert"]
        got[doc] = text(P[0], doc, ops)
        ok(P[0], ada, f"{doc}/reverts/{second}/undo", {})
        undone.add(text(P[0], doc, ops))
    print(list(got.values()), undone)
    stop(*P)
    return got == wanted and undone == {"Pay within 30 days."}


need(is_right(R, 1), "the control is wrong")
end("" if is_right(os.environ["RETRACT_FF5EA87E"], 11) else "the first take-back no longer counts")
