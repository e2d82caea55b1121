"""F8 under faults: with each server's clock wrong by up to a month, and set anew at each start, edits, retries, reverts,
sweeps, renames and shares do what they do with right clocks.
"""

# needs: cc, faults

import itertools
import random

from _cluster import Peer
from _faults import preload
from _peers import token
from _storm import SEED, P, User, expect, play, settled

CLOCK = preload(
    "#include <stdlib.h>\n#include <time.h>\n"
    "int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
    ' if (c == CLOCK_REALTIME) t->tv_sec += atol(getenv("SKEW_S")); return r; }'
)
SKEWS, NUMBERS, ADA = random.Random(SEED), itertools.count(), token("ada")
for p in P:
    p.stop()
    skew = lambda: str(SKEWS.choice([-1, 1]) * SKEWS.choice([5, 90, 3600, 30 * 86400]))
    p.start = lambda p=p: Peer.start(p, env={**CLOCK, "SKEW_S": skew()})
    p.start()


def story(dice, record):
    name = f"bot{next(NUMBERS)}"
    ada, bot = User(ADA, dice, record), User(token(name, "agent"), dice, record)
    doc, version = ada.create("one two three four\nfive six\n")
    for user, find, replace in ((bot, "one", "uno"), (ada, "six", "seis"), (bot, "four", "cuatro")):
        version = user.do(doc + "/edits", {"base": version, "edits": [{"find": find, "replace": replace}]})["version"]

    def last_word(path, field, values):
        """Each is written on a peer that has seen the one before, so the last must stand whatever the clocks say."""
        seen = version
        for value in values:
            while True:
                peer, sent = dice.choice(P), len(record)
                ada.do(f"{doc}?after={seen}&wait_ms=400", peer=peer)
                is_informed = len(record) == sent + 1
                seen = ada.do(doc + path, {field: value}, peer=peer)["version"]
                if is_informed and len(record) == sent + 2:
                    break
        return values[-1]

    how = dice.choice(["sweep", "author", "title"])
    if how == "title":
        title = last_word("/rename", "title", ["first", "second", "third"])
        return lambda: expect("F8 title", (end := settled(doc, "title")) == title, end)
    wanted = "one two three four\nfive seis\n"
    if how == "sweep":
        sweep = ada.do("/sweeps", {"author": name})
        expect("F8 sweep is complete", sweep["complete"], sweep)
    elif ada.do(doc + "/reverts", {"author": name}).get("unreachable"):
        return None
    return lambda: expect("F8 " + how, (end := settled(doc, "text")) == wanted, end, wanted)


play([story] * 5, ["F8 sweep", "F8 author", "F8 title"])
