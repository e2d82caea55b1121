"""Runs the scripts of this folder side by side, and holds each to its mark. README.md explains the marks."""

import argparse
import contextlib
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
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_S = 600
GIB_FOR_A_LARGE_SCRIPT = 12
# Each need, and why this machine cannot meet it, if so.
NEEDS = {
    "build": None,
    "cc": not shutil.which("cc") and "there is no C compiler",
    "e710879b": not os.environ.get("RETRACT_E710879B") and "RETRACT_E710879B names no binary of that release",
    "faults": None,
    "ff5ea87e": not os.environ.get("RETRACT_FF5EA87E") and "RETRACT_FF5EA87E names no binary of that release",
    "memory": None,
    "old": not os.environ.get("RETRACT_OLD") and "RETRACT_OLD names no binary of ab9a881",
    "openssl": not shutil.which("openssl") and "there is no openssl",
    "quiet": None,
    "release": None,
    "scalpel": not importlib.util.find_spec("docx_scalpel") and "docx-scalpel is not installed",
    "sockets": resource.getrlimit(resource.RLIMIT_NOFILE)[1] <= 17_000 and "`ulimit -Hn` must be over 17,000",
    "time": None,
}


@dataclass
class Script:
    path: Path
    needs: set[str]
    bug: str | None
    """The open bug that its mark names."""
    may_pass: bool

    @classmethod
    def read(cls, path: Path) -> "Script":
        source = path.read_text(encoding="utf-8")
        needs = {need for line in re.findall(r"(?m)^# needs: (.+)$", source) for need in line.split(", ")}
        if unknown := needs - NEEDS.keys():
            sys.exit(f"{path.name} has unknown needs: {', '.join(unknown)}")
        mark = re.search(r"(?m)^# open(, shows sometimes)?: (.+)$", source)
        return cls(path, needs, mark and mark[2], bool(mark and mark[1]))

    def judge(self, code: int | None, output: str) -> tuple[str, str]:
        """The outcome and its reason. `code` is None after a time-out."""
        if code is None:
            return "failed", f"it had not ended after {LIMIT_S} s"
        if code not in (0, 1) or (code == 1 and "Traceback (most recent call last)" in output):
            return "failed", "its set-up broke"
        if code == 1:
            return ("open", self.bug) if self.bug else ("failed", "the fault shows")
        if self.bug and not self.may_pass:
            return "failed", f"it passes: if {self.bug} is fixed, remove the script's `# open` line"
        return ("open", f"{self.bug} did not show this time") if self.bug else ("passed", "")


class Run:
    """A script at work, with a process group and a temporary folder of its own."""

    def __init__(self, script: Script) -> None:
        self.script, self.began = script, time.monotonic()
        self.folder = Path(tempfile.mkdtemp(prefix="retract-bug-"))
        with open(self.folder / "output", "wb") as output:
            self.process = subprocess.Popen(
                [sys.executable, "-B", "-u", script.path],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, "TMPDIR": str(self.folder), "XDG_CACHE_HOME": str(self.folder)},
                start_new_session=True,
            )

    def is_over(self) -> bool:
        return self.process.poll() is not None or time.monotonic() - self.began > LIMIT_S

    def end(self) -> tuple[int | None, str]:
        """Leaves no process or file behind. Gives the exit code and the output."""
        code = self.process.poll()
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(10)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        output = (self.folder / "output").read_text(encoding="utf-8", errors="replace")
        shutil.rmtree(self.folder, ignore_errors=True)
        return code, output


def fits(script: Script, running: list[Run], jobs: int) -> bool:
    """Whether it may start beside those."""
    if not running:
        return True
    needs = Counter(need for each in [script, *(run.script for run in running)] for need in each.needs)
    gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 30
    most_large = max(1, min(jobs // 3, gib // GIB_FOR_A_LARGE_SCRIPT))
    most = jobs // 8 if needs["quiet"] else jobs
    return len(running) < most and needs["memory"] <= most_large and max(needs["sockets"], needs["quiet"]) <= 1


def play(scripts: list[Script], jobs: int, is_verbose: bool) -> Counter[str]:
    waiting = sorted(scripts, key=lambda script: ("quiet" in script.needs, "memory" not in script.needs))
    running: list[Run] = []
    counts: Counter[str] = Counter()
    try:
        while waiting or running:
            if script := next((each for each in waiting if fits(each, running, jobs)), None):
                waiting.remove(script)
                running.append(Run(script))
            time.sleep(0.05)
            for run in [each for each in running if each.is_over()]:
                running.remove(run)
                code, output = run.end()
                outcome, reason = run.script.judge(code, output)
                counts[outcome] += 1
                label = "FAILED" if outcome == "failed" else outcome
                print(f"{label:7} {time.monotonic() - run.began:4.0f} s  {run.script.path.stem}  {reason}", flush=True)
                if outcome == "failed" or is_verbose:
                    print(*(f"    {line:.400}" for line in output.splitlines()[-40:]), sep="\n", flush=True)
    finally:
        for run in running:
            run.end()
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", help="only the scripts with one of these in their name")
    parser.add_argument("--part", choices=["quick", "long"], help="only the scripts without needs, or with")
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("-v", "--verbose", action="store_true", help="print the output of every script")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

    paths = sorted(HERE.glob("[a-z]*_*.py"))
    if unknown := [word for word in args.words if not any(word in path.name for path in paths)]:
        parser.error(f"no script has this in its name: {', '.join(unknown)}")
    named = [Script.read(path) for path in paths if not args.words or any(word in path.name for word in args.words)]
    named = [script for script in named if args.words or not script.needs & {"build", "faults"}]
    chosen = [script for script in named if args.part in (None, "long" if script.needs else "quick")]
    if args.part == "quick" and len(chosen) < len(named):
        print(f"Leaving out {len(named) - len(chosen)} slow or demanding scripts. `.ci/run long_bugs` runs them.")
    able = []
    for script in chosen:
        if lacks := [NEEDS[need] for need in script.needs if NEEDS[need]]:
            print(f"{'skipped':15} {script.path.stem}  {lacks[0]}")
        else:
            able.append(script)

    counts = play(able, args.jobs, args.verbose)
    print(f"{counts['passed']} passed, {counts['failed']} failed, ", end="")
    print(f"{counts['open']} open bugs, {len(chosen) - len(able)} skipped")
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
