"""With one server's clock steadily wrong, paging through documents that nobody edits meanwhile gives some twice.

SKEW_S is how wrong; 0 is the control.
"""

# needs: cc

import os
import random
from collections import Counter

from _cluster import cluster, settle
from _faults import preload
from _peers import new, ok, token, verdict

CLOCK = preload(
    "#include <stdlib.h>\n#include <time.h>\n"
    "int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
    ' if (c == CLOCK_REALTIME) t->tv_sec += atol(getenv("SKEW_S")); return r; }'
)
P = cluster(5, relayed=False, env={**CLOCK, "SKEW_S": os.environ.get("SKEW_S", "-600")})
ADA, dice = token("ada"), random.Random(1)
docs = [new(dice.choice(P), ADA, "x")[0] for _ in range(300)]
for doc in dice.choices(docs, k=600):
    ok(dice.choice(P), ADA, doc + "/runs", {"label": "work"})
settle(P)
bad = False
for limit in 20, 70, 200:
    listed, cursor = Counter(), ""
    while cursor is not None:
        page = ok(P[1], ADA, f"/docs?limit={limit}{cursor}")
        listed.update("/docs/" + each["id"] for each in page["docs"])
        cursor = page.get("next") and "&cursor=" + page["next"]
    twice, missing = sum(count > 1 for count in listed.values()), len(set(docs) - set(listed))
    print(f"pages of {limit}: {twice} twice, {missing} missing")
    bad |= bool(twice or missing)
verdict(bad)
