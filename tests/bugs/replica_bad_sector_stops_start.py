"""One unreadable sector in the log keeps a peer from starting, at every try, where wrong bytes in the same place are
mended. Needs a C compiler.
"""

# needs: cc

import os
import subprocess
import time

from _cluster import ADA, ready, safe, server, start, terminate
from _peers import TMP, call, end, need, new

open(TMP + "/sector.c", "w").write(r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "log-0000000001") && at < 12288 && at + (off64_t)count > 8192) {
        if (at < 8192) return real(fd, into, 8192 - at, at);
        errno = EIO;
        return -1;
    }
    return real(fd, into, count, at);
}""")
need(
    not subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", TMP + "/sector.so", TMP + "/sector.c", "-ldl"], check=False
    ).returncode,
    "no compiler",
)
P = [server(i) for i in (1, 2, 3)]
start(P, P)
ready(*P)
docs = [new(P[0], ADA, "Pay 30 days. " + os.urandom(500).hex())[0] for _ in range(40)]
safe(P[0])
terminate(P[2])
for _ in range(2):
    start(P[2:], P, before=["env", f"LD_PRELOAD={TMP}/sector.so"])
    time.sleep(3)
    if P[2].process.poll() is None:
        end(
            not all(call(P[2], ADA, D)[1].get("text", "").startswith("Pay") for D in docs)
            and "it runs, but a document does not open"
        )
    print("exit", P[2].process.returncode, open(TMP + "/m3.log").read().splitlines()[-1].replace(TMP, "DIR"))
end("the peer cannot start")
