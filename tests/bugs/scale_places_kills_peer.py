"""On a small document in which many agents' runs have been taken back, `places`, which every editor asks for, takes
gigabytes and kills the peer.
"""

# needs: release, memory

import time
from concurrent.futures import ThreadPoolExecutor

from _peers import call, new, ok, token, up, verdict
from _scale import is_alive, most_mib, prose, rework

a = up()[0]
bot, rita = token("bot", "agent"), token("rita")
lawyers = [token("lawyer%d" % i) for i in range(6)]
doc, _ = new(a, rita, prose(4000))
for turn in range(180):  # An agent's 20 edits are taken back at once, and then a lawyer makes 30
    ok(a, rita, doc + "/reverts", {"run": rework(a, bot, doc, 20, 3)})
    rework(a, lawyers[turn % 6], doc, 30, 8)
print(
    "9,000 edits and 180 reverts in %d characters. The peer has taken %d MiB so far."
    % (len(ok(a, rita, doc)["text"]), most_mib(a))
)
began = time.time()
replies = list(ThreadPoolExecutor(2).map(lambda who: call(a, who, doc + "/places", timeout=45), lawyers[:2]))
took = time.time() - began
alive = is_alive(a)
memory = most_mib(a) if alive else None
print(
    "two lawyers ask for `places`: statuses {} after {:.0f} s. The peer {}.".format(
        [s for s, _ in replies], took, "took %d MiB" % memory if alive else "is dead"
    )
)
verdict(not alive or memory > 512 or any(status != 200 for status, _ in replies))
