"""Shared by the scale_* scripts: a contract that people and agents have worked on for a long time."""

import random
import re
import threading
import time
from pathlib import Path

from _peers import call, ok


def contract_words():
    """5,000 made-up words, about as long and as often repeated as those of a contract."""
    dice = random.Random(0)
    kinds = [
        "".join(
            dice.choice("aeiou" if at % 2 else "bcdfghlmnprstvw")
            for at in range(dice.randint(2, 4) if rank < 12 else dice.randint(3, 11))
        )
        for rank in range(1200)
    ]
    return dice.choices(
        [word.title() if rank % 5 == 4 else word for rank, word in enumerate(kinds)],
        [1 / (rank + 2) for rank in range(1200)],
        k=5000,
    )


WORDS = contract_words()
dice = random.Random(1)


def phrase(n):
    at = dice.randrange(len(WORDS) - n)
    return " ".join(WORDS[at : at + n])


def prose(size):
    return "\n\n".join(phrase(80) + "." for _ in range(size // 500))


def cpu(p):
    return time.clock_gettime(~p["pid"] << 3 | 2)


def loop_cpu(pid):
    """That of a peer's event loop alone."""
    loop = next(task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text() == "peer\n")
    return int((loop / "schedstat").read_text().split()[0]) / 1e9


def most_mib(p):
    return int(re.search(r"VmHWM:\s+(\d+)", open("/proc/%d/status" % p["pid"]).read())[1]) >> 10


def is_alive(p):
    return call(p, "", "/health", timeout=20)[0] == 200


def rework(peer, who, doc, count, most_words):
    """One closed run that replaces `count` phrases, each somewhere else. Gives its name."""
    seen, run = ok(peer, who, doc), ok(peer, who, doc + "/runs", {"label": "x", "wait_ms": 0})["run"]
    text, edits = seen["text"], []
    for _ in range(count):
        n, at = dice.randint(1, most_words), text.index(" ", dice.randrange(len(text) - 300)) + 1
        old, words = " ".join(text[at:-2].split(" ", n)[:n]), phrase(n)
        edits.append({"at": at, "delete": len(old), "insert": words})
        text = text[:at] + words + text[at + len(old) :]
    ok(peer, who, doc + "/edits", {"base": seen["version"], "run": run, "edits": edits, "wait_ms": 0})
    ok(peer, who, f"{doc}/runs/{run}/close", {"wait_ms": 0})
    return run


def measure(peer, who, path, body=None):
    """Gives the status, the reply, the peer's processor time, and the most of that which passed while one health call waited."""
    out, before, held = [], cpu(peer), 0
    asker = threading.Thread(target=lambda: out.append(call(peer, who, path, body, 120)))
    asker.start()
    while asker.is_alive():
        began, used = time.time(), cpu(peer)
        call(peer, "", "/health", timeout=120)
        held = max(held, min(time.time() - began, cpu(peer) - used))
        time.sleep(0.005)
    return *out[0], cpu(peer) - before, held
