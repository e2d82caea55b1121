"""Machines are replaced in the middle of a set of backups. Then the old machines' clocks are nine days ahead for a moment. They
delete their `moved-` files, which are an hour old, and the set lacks the saved documents.

A preloaded library moves their clocks on by the hour between two expiries, in place of waiting. The control does only that."""

# needs: cc

import importlib
import os
from pathlib import Path

from _faults import preload
from _peers import TMP, need, until, verdict

# A process's clocks are ahead by the sizes of two files, in seconds.
os.environ.update(
    preload("""#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
static char steady[4096], wall[4096];
__attribute__((constructor)) static void begin(int count, char **args) {
    for (int i = 2; i + 1 < count; i++)
        if (!strcmp(args[1], "peer") && !strcmp(args[i], "--dir"))
            sprintf(steady, "%s.steady", args[i + 1]), sprintf(wall, "%s.wall", args[i + 1]);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat ahead;
    int result = syscall(SYS_clock_gettime, clock, time);
    if (!stat(clock == CLOCK_REALTIME ? wall : steady, &ahead)) time->tv_sec += ahead.st_size;
    return result;
}
""")
)
moved = importlib.import_module("_staggered")


def lacking(hours, wrong_days):
    def set_clock(name, seconds):
        for peer in moved.OLD:
            with open(f"{peer['dir']}.{name}", "a") as file:
                file.truncate(seconds)

    set_clock("wall", hours * 3601 + wrong_days * 86400)
    set_clock("steady", hours * 3601)
    until(lambda: not list(Path(TMP).glob("*/moved-*")), 3)
    set_clock("wall", hours * 3601)
    lacks, says = moved.restore(f"after{hours}", moved.early + moved.back_up(moved.OLD, f"hour{hours}"))
    print(
        f"clocks wrong by {wrong_days} days: the set lacks {lacks} of {moved.N} documents, and restore warns of {says}"
    )
    return lacks


need(not lacking(1, 0), "the control failed")
verdict(lacking(2, 9))
