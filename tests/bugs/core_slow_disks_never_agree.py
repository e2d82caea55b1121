"""When a commit takes over a second, each holder takes its own fresh vote for an abandoned plan, and outbids it. Edits are still
saved, but no keyed revert or edit is ever written while the disks stay slow. That holds for two slow disks of three, and for one beside a dead machine.

The controls are a revert without a key on the same disks, and a keyed one on disks that are less slow."""
# needs: cc, time

import os
import time

from _cluster import cluster, settle, status, text
from _faults import preload
from _peers import call, give_up, new, ok, token, verdict

SLOW_MS, PATIENCE = 600, 30
os.environ.update(
    preload("""#include <stdio.h>
#include <stdlib.h>
static void delay() {
    char name[4096]; int ms = 0;
    sprintf(name, "%s%d", getenv("DELAYS"), getpid());
    FILE *file = fopen(name, "r");
    if (file) { fscanf(file, "%d", &ms); fclose(file); usleep(ms * 1000); }
}
int fsync(int fd) { delay(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay(); return syscall(SYS_fdatasync, fd); }
""")
)
os.environ["DELAYS"] = os.environ["LD_PRELOAD"] + "."
A, B, C = P = cluster(3, relayed=False)
ada, bot = token("ada"), token("bot", "agent")
docs = [new(A, ada, "Pay within 30 days.")[0] for _ in range(5)]
settle(P)


def trial(slow, ms, **key):
    for p in P:
        with open(os.environ["DELAYS"] + str(p.process.pid), "w") as file:
            file.write(str(ms if p in slow else 0))
    doc = docs.pop()
    edit = ok(A, bot, doc + "/edits", {"edits": [{"find": "30", "replace": "90"}], "wait_ms": 20_000})
    if not edit["saved"]:
        give_up("the edit is not saved")
    began, codes = time.time(), []
    for route, body in {
        "/reverts": {"run": edit["run"]},
        "/edits": {"edits": [{"find": "Pay", "replace": "Remit"}]},
    }.items():
        body, code = {**body, "wait_ms": 20_000, **{name: it + route for name, it in key.items()}}, None
        while time.time() < began + PATIENCE and code != 200:
            code, reply = call(A, ada, doc + route + "?resent=true" * bool(code), body)
            codes.append(code if code < 300 else reply["error"]["code"])
    print(f"{len(slow)} disks sync in {ms} ms, {key}: {codes} after {time.time() - began:.1f} s: {text(A, doc)!r}")
    seen = status(A)
    print("  safe:", seen["safe"], "undecided:", [it.get("undecided") for it in seen["peers"]])
    return codes.count(200) == 2 and text(A, doc) == "Remit within 30 days."


if not (trial([B, C], 100, key="k") and trial([B, C], SLOW_MS)):
    give_up("a control failed")
with_two = trial([B, C], SLOW_MS, key="k")
trial([], 0, key="k")
settle(P)
C.stop()
time.sleep(3)
verdict(not trial([B], SLOW_MS, key="k") or not with_two)
