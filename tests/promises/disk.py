"""Disks that lose what was not synced, fail, fill or hang, and clocks that are wrong.

disk.c is preloaded into each peer. Until the next fsync it keeps, in `FOLDER.unsynced`, what each write replaced (`data-INODE`)
and what each changed name stood for (`was-NAME`, or `new-NAME` for nothing). Each directory has its own
names, in `names%PATH`, so that one lane's fsync does not cover another's. A power cut puts all those back.
"""

import contextlib
import os
import random
import shutil
import struct
import subprocess
from pathlib import Path

AILMENTS = ["sync_ms", "fails", "full", "hangs", "clock_s"]  # As in disk.c
SECTOR = 512


def build(out: str) -> str:
    library = f"{out}/disk.so"
    subprocess.run(
        ["cc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c"), "-ldl"], check=True
    )
    return library


def environment(library: str, folder: str) -> dict[str, str]:
    os.makedirs(f"{folder}.unsynced", exist_ok=True)
    ail(folder)
    return {**os.environ, "LD_PRELOAD": library, "PROMISES_FOLDER": folder}


def ail(folder: str, **ailments: int) -> None:
    """Takes effect at once, and lasts through restarts."""
    file = os.open(f"{folder}.ailments", os.O_CREAT | os.O_RDWR, 0o600)
    os.ftruncate(file, 8 * len(AILMENTS))
    for name, value in ailments.items():
        os.pwrite(file, struct.pack("q", value), 8 * AILMENTS.index(name))
    os.close(file)


def files(folder: str) -> list[Path]:
    """Those of all lanes, and of the index."""
    return sorted(Path(parent, name) for parent, _, names in os.walk(folder) for name in names)


def flush(folder: str) -> None:
    """The kernel has written out all that a stopped peer left."""
    shutil.rmtree(f"{folder}.unsynced", ignore_errors=True)


def lose_power(folder: str, dice: random.Random) -> int:
    """A directory's unsynced names go back together or stay. Unsynced sectors all go back, or each by chance. Gives how many of both did."""
    unsynced, dropped = Path(f"{folder}.unsynced"), 0
    for shelf in sorted(unsynced.glob("names*")):
        directory = Path(folder + shelf.name.removeprefix("names").replace("%", "/"))
        for kept in list(shelf.iterdir()) if directory.is_dir() and dice.random() < 0.8 else []:
            path = directory / kept.name[4:]
            shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)
            if kept.name.startswith("was-"):
                kept.rename(path)
            dropped += 1
    for path in files(folder):
        with contextlib.suppress(FileNotFoundError):
            dropped += unwrite(path, (unsynced / f"data-{path.stat().st_ino}").read_bytes(), dice)
    flush(folder)
    return dropped


def unwrite(path: Path, journal: bytes, dice: random.Random) -> int:
    writes, i, dropped, torn = [], 0, 0, dice.random() < 0.5
    while i + 24 <= len(journal):
        at, size, length = struct.unpack_from("3q", journal, i)
        if (i := i + 24 + size) <= len(journal):
            writes.append((at, journal[i - size : i], length))
    lost: dict[int, bool] = {}
    with open(path, "r+b", buffering=0) as file:
        for at, old, length in reversed(writes):
            for sector in range(at - at % SECTOR, at + len(old), SECTOR):
                if lost.setdefault(sector, not torn or dice.random() < 0.5):
                    file.seek(start := max(at, sector))
                    file.write(old[start - at : sector + SECTOR - at])
                    dropped += 1
            if not torn:
                file.truncate(length)
    return dropped
