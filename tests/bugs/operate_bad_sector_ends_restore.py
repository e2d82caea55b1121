"""One sector of a backup cannot be read. `restore` stops there, and leaves out every intact document after it.
CONTROL=1 has that sector read as zeros, and all but its documents are restored.
"""

# needs: cc

import os
import re

from _cluster import ADA, safe, servers
from _faults import preload
from _peers import TMP, end, need, new, run

P = servers()
[new(P[0], ADA, os.urandom(4000).hex()) for _ in range(60)]
safe(P[0], 3)
need(run("backup", "--dir", P[0]["dir"], TMP + "/bad.backup").returncode == 0, "no backup")
if os.environ.get("CONTROL"):
    with open(TMP + "/bad.backup", "r+b") as file:
        file.seek(16384), file.write(bytes(4096))
env = (
    {}
    if os.environ.get("CONTROL")
    else preload(r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
static int is_bad(int fd) {
    char link[64], path[512] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, 511) > 0 && strstr(path, "bad.backup");
}
ssize_t pread64(int fd, void *to, size_t len, off64_t at) {
    if (at < 20480 && at + len > 16384 && is_bad(fd)) {
        if (at >= 16384) return errno = EIO, -1;
        len = 16384 - at;
    }
    return syscall(SYS_pread64, fd, to, len, at);
}
ssize_t read(int fd, void *to, size_t len) {
    if (!is_bad(fd)) return syscall(SYS_read, fd, to, len);
    ssize_t got = pread64(fd, to, len, lseek(fd, 0, SEEK_CUR));
    if (got > 0) lseek(fd, got, SEEK_CUR);
    return got;
}
""")
)
done = run("restore", "--dir", TMP + "/new", TMP + "/bad.backup", env={**os.environ, **env})
need(done.returncode == 1, "the damage was not met")
held = int(re.search(r"\d+", run("verify", "--dir", TMP + "/new").stdout)[0])
print(done.stderr, held, "documents")
end(f"one bad sector cost {60 - held} of 60 documents" if held < 57 else "")
