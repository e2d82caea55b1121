"""A person's large report is made at so low a priority that it starves on a machine that other programs keep busy."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from _peers import new, ok, token, up, verdict
from _scale import cpu, prose, rework

a = up(1)[0]
bot, rita, lawyer = token("bot", "agent"), token("rita"), token("lawyer")
doc, _ = new(a, rita, prose(40_000), wait_ms=0)
run = rework(a, bot, doc, 600, 3)
rework(a, lawyer, doc, 600, 3)
revert = ok(a, rita, doc + "/reverts", {"run": run, "wait_ms": 0})["revert"]


def yielding_threads():
    """The processor time of each thread whose priority is below the process's."""
    usual, seconds = os.getpriority(os.PRIO_PROCESS, a["pid"]), {}
    for task in Path(f"/proc/{a['pid']}/task").iterdir():
        with contextlib.suppress(OSError):
            if os.getpriority(os.PRIO_PROCESS, int(task.name)) > usual:
                seconds[task] = int((task / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def yielding_share():
    before, began = yielding_threads(), cpu(a)
    seen = {}
    with ThreadPoolExecutor() as pool:
        report = pool.submit(ok, a, rita, f"{doc}/reverts/{revert}")
        # A thread may end with its job.
        while wait([report], 0.002).not_done:
            seen |= yielding_threads()
        report.result()
    yielding = sum(seconds - before.get(task, 0) for task, seconds in (seen | yielding_threads()).items())
    time.sleep(0.2)
    return yielding / (cpu(a) - began)


# A snapshot may be made during some of them, and that does yield.
share = min(yielding_share() for _ in range(5))
print(f"{share:.0%} of a report's processor time is spent at a low priority")
verdict(share > 0.3)
