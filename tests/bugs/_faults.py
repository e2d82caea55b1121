"""Faults of a machine's disk and clock."""

import glob
import os
import resource
import shutil
import subprocess

from _peers import TMP, need


def limit_files(p, size):
    """Stands in for a full disk: every write past this offset fails."""
    resource.prlimit(p.pid, resource.RLIMIT_FSIZE, (size, size))


def flip(p, word):
    """Flips one bit of the log record that holds the word."""
    for file in glob.glob(p["dir"] + "/log-*"):
        data = bytearray(open(file, "rb").read())
        at = data.find(word.encode())
        if at >= 0:
            data[at] ^= 1
            open(file, "r+b").write(data)
            return
    need(False, "the edit is not in the log")


def preload(source):
    """Compiles a small library, and gives the environment in which a process uses it. Needs `cc`."""
    name = f"{TMP}/{os.urandom(3).hex()}"
    open(name + ".c", "w").write("#define _GNU_SOURCE\n#include <sys/syscall.h>\n#include <unistd.h>\n" + source)
    need(
        shutil.which("cc")
        and subprocess.run(["cc", "-w", "-shared", "-fPIC", name + ".c", "-o", name + ".so"], check=False).returncode
        == 0,
        "cc is needed",
    )
    return {"LD_PRELOAD": name + ".so"}


def fast_clock(seconds: int = 3600) -> dict[str, str]:
    """The environment of a process whose clock is fast."""
    return preload(
        f"#define LEAD {seconds}\n"
        """#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    int result = syscall(SYS_clock_gettime, id, t);
    if (id == CLOCK_REALTIME) t->tv_sec += LEAD;
    return result;
}"""
    )
