#!/usr/bin/env python3
"""Given some seconds, watches the peers in ./peers.pid for that long. Given none, says what their cores did then.

Shares of time come from the kernel's counters. With `perf` on the path, samples of stacks split the busy part further.
"""

import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

CORE_STATES = ["user", "user", "kernel", "idle", "idle, disk busy", "kernel", "kernel", "taken by the host"]
# A sample belongs to the first of these that names a function on its stack in the kernel.
KERNEL_WORK = {
    "network": r"tcp_|sock_|net_rx|inet_",
    "disk": r"ext4|xfs|btrfs|blk_|vfs_fsync|filemap|do_sys_open|do_rename|do_unlink",
    "memory": r"page_fault|mmap|munmap|madvise|mprotect|brk",
    "waking and sleeping": r"schedule|futex|epoll|ep_poll|eventfd",
}
# Or, outside the kernel, to the first that names the function that was running.
USER_WORK = {
    "engine: reports": r"retract_text::review",
    "engine: edit rules": r"retract_text::rules",
    "engine: shared": r"retract_text|retract_prose",
    "replication": r"retract_sync",
    "store, hashes, compression": r"retract_store|ZSTD|HUF_|FSE_|blake3|crc32",
    "service and JSON": r"retract_|serde|itoa",
    "TLS": r"rustls|ring|aes|gcm|chacha",
    "sockets and tasks": r"tokio|hyper|tungstenite|mio|axum|http|futures",
    "allocating and copying": r"malloc|free|realloc|mem(cpy|move|set|cmp)|alloc::",
}


def cores_now(pids: list[int]) -> dict[int, list[int]]:
    """The ticks in each state so far, of each core that a peer may use."""
    own = {core for pid in pids for core in os.sched_getaffinity(pid)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line)]
    return {int(row[0][3:]): [int(ticks) for ticks in row[1:9]] for row in rows if int(row[0][3:]) in own}


def threads_now(pids: list[int]) -> dict[str, tuple[str, int, int]]:
    """Each thread's name, and the nanoseconds for which it has run and has waited for its core."""
    threads = {}
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            ran, queued, _ = map(int, (task / "schedstat").read_text().split())
            threads[task.name] = ((task / "comm").read_text().strip(), ran, queued)
        except (FileNotFoundError, ProcessLookupError):
            continue
    return threads


def kind_of(stack: list[str]) -> str:
    in_kernel = [frame for frame in stack if frame.startswith("ffff")]
    kinds, text = (KERNEL_WORK, " ".join(in_kernel)) if in_kernel else (USER_WORK, stack[0])
    kind = next((kind for kind, pattern in kinds.items() if re.search(pattern, text)), "other")
    return f"kernel: {kind}" if in_kernel else kind


def sample(cores: list[int], seconds: str) -> None:
    """By cores, since attaching to a process fails if one of its threads ends meanwhile. Idle time is left out."""
    record = ["perf", "record", "-q", "-e", "cpu-clock:I", "-F", "97", "-g", "-C", ",".join(map(str, cores))]
    subprocess.run([*record, "--", "sleep", seconds], check=True)


def sampled() -> Counter[str]:
    script = subprocess.run(["perf", "script", "-F", "ip,sym"], check=True, capture_output=True, text=True).stdout
    stacks = ([frame.strip() for frame in block.strip().splitlines()] for block in script.split("\n\n"))
    return Counter(kind_of(stack) for stack in stacks if stack)


def shares(counts: Counter[str]) -> str:
    return ", ".join(f"{name} {100 * count / counts.total():.1f}%" for name, count in counts.most_common() if count)


def main(seconds: str) -> None:
    pids, has_perf = [int(pid) for pid in Path("peers.pid").read_text().split()], shutil.which("perf")
    cores, threads = cores_now(pids), threads_now(pids)
    if has_perf:
        sample(list(cores), seconds)
    else:
        time.sleep(float(seconds))
    states, busy = Counter[str](), []
    for core, after in cores_now(pids).items():
        ticks = [new - old for new, old in zip(after, cores[core], strict=True)]
        for state, count in zip(CORE_STATES, ticks, strict=True):
            states[state] += count
        busy.append(round(100 - 100 * (ticks[3] + ticks[4]) / sum(ticks)))
    ran, queued = Counter[str](), Counter[str]()
    for thread, (name, ran_ns, queued_ns) in threads_now(pids).items():
        _, ran_before, queued_before = threads.get(thread, (name, 0, 0))
        ran[name] += ran_ns - ran_before
        queued[name] += queued_ns - queued_before
    lines = [f"Cores: {shares(states)}", f"Each core, % busy: {sorted(busy)}"]
    percent = 100 / (1e9 * float(seconds) * len(cores))
    for name, ran_ns in ran.most_common(5):
        lines.append(f"Thread {name}: runs {ran_ns * percent:.1f}%, waits for its core {queued[name] * percent:.1f}%")
    Path("where.txt").write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    if len(sys.argv) > 1:
        main(sys.argv[1])
    else:
        print(Path("where.txt").read_text(), f"Work: {shares(sampled())}" if Path("perf.data").exists() else "", sep="")
