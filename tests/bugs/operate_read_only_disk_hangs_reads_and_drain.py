"""Once a server's disk has turned read-only, as ext4 does after an error, it loads no document. Stale reads and its drain hang."""

# needs: cc

import re
import subprocess
import urllib.request
from pathlib import Path

from _cluster import ADA, ADMIN, cli, health, ready, safe, server, start
from _faults import preload
from _peers import TMP, call, end, new, wait_for
from _scale import prose

FLAG = f"{TMP}/read-only"
SOURCE = """#include <errno.h>
#include <fcntl.h>
static int refuses(void) { return access(FLAG, F_OK) == 0 && (errno = EROFS); }
int opened(const char *, int, int) asm("open64");
int opened(const char *path, int flags, int mode) {
    return (flags & O_ACCMODE) != O_RDONLY && refuses() ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    return refuses() ? -1 : syscall(SYS_pwrite64, file, bytes, count, at);
}
"""


def loaded() -> int:
    request = urllib.request.Request(P[3].url + "/metrics", headers={"Authorization": "Bearer " + ADMIN})
    with urllib.request.urlopen(request) as reply:
        return sum(map(int, re.findall(r"(?m)^\w+loaded_documents\S* (\d+)", reply.read().decode())))


P = [server(i) for i in (1, 2, 3, 4, 5)]
start(P[:3] + P[4:], P)
start(P[3:4], P, "--memory-mib", "1", env=preload(f'#define FLAG "{FLAG}"\n{SOURCE}'))
ready(*P)
safe(P[0], 5)
docs = [new(P[0], ADA, prose(700_000), replicas=4)[0] for _ in range(4)]
safe(P[0], 5)
wait_for(lambda: loaded() == 0, 60, "its documents stay in memory")

Path(FLAG).touch()
new(P[0], ADA, "Pay.", replicas=5)
wait_for(lambda: not health(P[3]).get("ready"), 30, "it has not noticed")
reads = [call(P[3], ADA, doc + "?stale=true&brief=true", timeout=20)[0] for doc in docs]
if set(reads) != {200}:
    end(f"stale reads gave {reads}")
try:
    drain = cli(P[0], ADMIN, "drain", "m4")
except subprocess.TimeoutExpired:
    end("the drain hangs")
end(drain.returncode != 0 and "the drain failed: " + drain.stdout + drain.stderr)
