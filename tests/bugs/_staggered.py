"""Backs up every peer in turn while machines are replaced, and restores sets of them."""

import re

from _cluster import ADA, ADMIN, cli, ready, safe, server, servers, start, terminate
from _peers import TMP, need, new, run, until

N, OLD, NEW = 30, servers(), [server(i) for i in range(4, 7)]
[new(OLD[0], ADA, f"Document {i}.") for i in range(N)]
safe(OLD[0], 3)


def back_up(peers, name):
    files = [f"{peer['dir']}.{name}" for peer in peers]
    for peer, file in zip(peers, files, strict=True):
        need(run("backup", "--dir", peer["dir"], file).returncode == 0, "no backup")
    return files


def restore(name, files):
    """How many documents the folder lacks, and how many `restore` says."""
    done = run("restore", "--dir", f"{TMP}/{name}", *files)
    need(done.returncode == 0, done.stderr)
    held = int(re.search(r"\d+", run("verify", "--dir", f"{TMP}/{name}").stdout)[0])
    return N - held, int((re.findall(r"lacks (\d+) document", done.stderr) or [0])[0])


# The old servers are off for now, so that nothing has moved when the new ones are backed up.
terminate(*OLD)
start(NEW, OLD)
need(until(lambda: all(run("verify", "--dir", peer["dir"]).returncode == 0 for peer in NEW), 60), "no folders")
early = back_up(NEW, "early")
start(OLD, OLD)
ready(*OLD, *NEW)
safe(OLD[0], 6)
for peer in OLD:
    need(cli(NEW[0], ADMIN, "drain", peer["machine"]).returncode == 0, "no drain")
old = back_up(OLD, "late")
