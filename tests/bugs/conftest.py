"""Collects each script of this folder as a test, and holds it to its mark. README.md explains the marks."""

import contextlib
import fcntl
import importlib.util
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

LIMIT_S = 600
GIB_FOR_A_LARGE_SCRIPT = 12
LAST_BINARIES = [it for it in os.environ.get("RETRACT_LAST", "").split(os.pathsep) if it]
# Each need, and why this machine cannot meet it, if so.
NEEDS = {
    **dict.fromkeys(["build", "faults", "memory", "quiet", "release", "speed", "time"]),
    "cc": not shutil.which("cc") and "there is no C compiler",
    "last": not LAST_BINARIES and "RETRACT_LAST names no binary of an earlier release",
    "openssl": not shutil.which("openssl") and "there is no openssl",
    "scalpel": not importlib.util.find_spec("docx_scalpel") and "docx-scalpel is not installed",
    "sockets": resource.getrlimit(resource.RLIMIT_NOFILE)[1] <= 17_000 and "`ulimit -Hn` must be over 17,000",
}
MEMORY_GIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 30
AT_ONCE = {"memory": max(1, min(len(os.sched_getaffinity(0)) // 6, MEMORY_GIB // GIB_FOR_A_LARGE_SCRIPT)), "sockets": 1}


class Fault(Exception):
    """The script saw what it looks for."""


def pytest_configure(config: pytest.Config) -> None:
    # Scripts have sessions of their own, so they must be ended from here.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for marker in [*NEEDS, "quick"]:
        config.addinivalue_line("markers", f"{marker}: see README.md")


def pytest_collect_file(file_path: Path, parent: pytest.Collector) -> pytest.File | None:
    return ScriptFile.from_parent(parent, path=file_path) if file_path.match("[a-z]*_*.py") else None


def pytest_collection_modifyitems(items: list["Script"]) -> None:
    """The slow ones begin first. Those that must take turns are spread among the others, so that few workers wait."""
    large = [it for it in items if "memory" in it.needs]
    items[:] = sorted((it for it in items if it not in large), key=lambda it: not it.needs)
    for turn, script in enumerate(sorted(large, key=lambda it: "time" not in it.needs)):
        items.insert(turn + 4 * max(0, turn - AT_ONCE["memory"]), script)


class ScriptFile(pytest.File):
    def collect(self) -> Iterator["Script"]:
        source = self.path.read_text(encoding="utf-8")
        needs = {need for line in re.findall(r"(?m)^# needs: (.+)$", source) for need in line.split(", ")}
        for last in LAST_BINARIES if "last" in needs and LAST_BINARIES else [""]:
            script = Script.from_parent(self, name=f"script[{last}]" if last else "script")
            script.needs, script.last = needs, last
            for need in needs or ["quick"]:
                script.add_marker(need)
                if lack := NEEDS.get(need):
                    script.add_marker(pytest.mark.skip(reason=lack))
            if bug := re.search(r"(?m)^# open: (.+)$", source):
                reason = f"{bug[1]} is open. Once it is fixed, remove the script's `# open` line."
                script.add_marker(pytest.mark.xfail(reason=reason, raises=Fault, strict=True))
            yield script


class Script(pytest.Item):
    needs: set[str]
    last: str

    def runtest(self) -> None:
        binary = os.environ.get("RETRACT_QUICK") if not self.needs else None
        with contextlib.ExitStack() as held:
            for need in sorted(self.needs & AT_ONCE.keys()):
                held.enter_context(turn(self.config.cache.mkdir(need), AT_ONCE[need]))
            code, output = play(self.path, {"RETRACT_LAST": self.last} | ({"RETRACT": binary} if binary else {}))
        self.add_report_section("call", "stdout", "\n".join(line[:400] for line in output.splitlines()[-40:]))
        if code == 1 and "Traceback (most recent call last)" not in output:
            raise Fault("the fault shows")
        if code != 0:
            pytest.fail(f"it had not ended after {LIMIT_S} s" if code is None else "its set-up broke")

    def repr_failure(self, excinfo: pytest.ExceptionInfo[BaseException], style: object = None) -> str:
        return excinfo.exconly()

    def reportinfo(self) -> tuple[Path, int, str]:
        return self.path, 0, self.path.stem


@contextlib.contextmanager
def turn(folder: Path, count: int) -> Iterator[None]:
    """Waits for one of `count` locks, which all workers share."""
    while True:
        for number in range(count):
            with open(folder / str(number), "w") as lock:
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    continue
                yield
                return
        time.sleep(0.2)


def play(script: Path, env: dict[str, str]) -> tuple[int | None, str]:
    """Gives the exit code, or None after a time-out, and the output. It leaves no process or file behind."""
    with (
        tempfile.TemporaryDirectory(prefix="retract-bug-", ignore_cleanup_errors=True) as folder,
        tempfile.TemporaryFile("w+", encoding="utf-8", errors="replace") as output,
    ):
        process = subprocess.Popen(
            [sys.executable, "-B", "-u", script],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env={**os.environ, **env, "TMPDIR": folder, "XDG_CACHE_HOME": folder},
            start_new_session=True,
        )
        try:
            code = process.wait(LIMIT_S)
        except subprocess.TimeoutExpired:
            code = None
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        output.seek(0)
        return code, output.read()
