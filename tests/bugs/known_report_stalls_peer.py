"""Reverting a 2,000-edit run that lawyers have typed in, or reading its report, holds the peer's event loop for
seconds.
"""

# needs: release

import os
import random
import re
import threading
import time

from _peers import call, new, ok, token, up, verdict

a = up()[0]
ada, bot, rita = token("ada"), token("bot", "agent"), token("rita")
lawyers = [token("lawyer%d" % i) for i in range(6)]
random.seed(1)


def word():
    return "".join(random.choice("bcdfglmnprst") + random.choice("aeiou") for _ in range(2))


doc, _ = new(a, ada, "\n".join(f"The {word()} shall {word()} it." for _ in range(2000)))
run = ok(a, bot, doc + "/runs", {"label": "x"})["run"]


def in_every_line(who, offset, delete, insert, **more):
    seen = ok(a, who, doc)
    edits = [
        {"at": m.end() + offset, "delete": delete, "insert": insert()} for m in re.finditer("shall ", seen["text"])
    ][::-1]
    base = seen["version"]
    for i in range(0, len(edits), 100):
        base = ok(a, who, doc + "/edits", {"base": base, "edits": edits[i : i + 100], **more})["version"]


in_every_line(bot, 0, 4, word, run=run)
for turn in range(12):
    in_every_line(lawyers[turn % 6], 2, turn % 2, lambda: random.choice("aeiou"))  # 24,000 keys of others


def cpu():
    return sum(map(int, open("/proc/%d/stat" % a["pid"]).read().rsplit(")")[1].split()[11:13])) / os.sysconf(
        "SC_CLK_TCK"
    )


def watch(name, who, path, body=None):
    """The most processor time that the peer spent while one health call waited, which a busy machine does not inflate."""
    out = []
    asker = threading.Thread(target=lambda: out.append(call(a, who, path, body, 120)))
    asker.start()
    wait = work = 0
    while asker.is_alive():
        began, used = time.time(), cpu()
        call(a, "", "/health", timeout=120)
        took = time.time() - began
        wait, work = max(wait, took), max(work, min(took, cpu() - used))
        time.sleep(0.005)
    print(
        "%s: status %d, %d spots. A health call waited %.1f s, with %.1f s of work."
        % (name, out[0][0], len(out[0][1].get("spots", [])), wait, work)
    )
    return out[0][1], work > 1 or out[0][0] != 200


report, bad = watch("revert", rita, doc + "/reverts", {"run": run})
verdict(
    watch(
        "report, with a read-only token",
        token("search", "agent", "--read-only"),
        doc + "/reverts/" + report.get("revert", "none"),
    )[1]
    or bad
)
