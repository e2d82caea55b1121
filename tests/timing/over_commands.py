"""One round of the commands, with short IDs. It leaves the text as it found it."""

import re
import subprocess
from pathlib import Path

from conftest import BINARY

from timing.clock import Clock
from timing.subject import CLAUSE, PHRASE, QUOTE, Subject


def play(it: Subject, clock: Clock, turn: int, folder: Path) -> None:
    connection = ["--url", it.cluster.urls[0], "--token", it.cluster.token(f"Ben {turn}")]

    def command(name: str, *arguments: str) -> str:
        with clock.time("Command", f"`{name}`"):
            return subprocess.check_output([BINARY, *name.split(), *arguments, *connection], encoding="utf-8")

    doc, run, file = it.doc[:8], it.run[:8], folder / "copy.md"
    assert command("print", doc) == it.text
    assert command("print --at", it.first_version, doc) == it.first_text
    assert command("print --clause", CLAUSE, doc).strip() == it.clause()
    assert f"Lot {CLAUSE}" in command("outline", doc)
    assert PHRASE in command("search", doc, PHRASE)
    command("export", doc, str(file), "--force")
    assert file.read_text(encoding="utf-8") == it.text
    command("import", str(file), "--title", "Copy")
    command("rename", doc, f"Timed {turn}")
    command("share", doc)
    for find, replace in [(QUOTE, "Nothing applies"), ("Nothing applies", QUOTE)]:
        command("edit", doc, find, replace)
        it.expect(it.text.replace(QUOTE, replace))
    assert f"Timed {turn}" in command("list")
    assert f"Ben {turn}" in command("runs", doc)
    command("status --wait 5")

    assert f"{it.edits:,} changes" in command("show", doc, run)
    assert "Nothing was changed" in command("revert --dry-run", doc, run)
    revert = command("revert", doc, run).split()[-1]
    it.expect(it.reverted)
    assert f"took back run {run}" in command("history", doc, revert)
    place = re.findall(r"(?m)^([0-9a-f]{6})  ", command("places", doc))[0]
    assert "Settled" in command("settle", doc, place, "leave")
    command("undo", doc, revert)
    command("sweep start --dry-run", it.author)
    it.expect(it.text)
    sweep = command("sweep start", it.author).split()[-1]
    it.expect(it.reverted)
    for name in ["sweep show", "sweep resume", "sweep undo"]:
        command(name, sweep)
    it.expect(it.text)


def archive(clock: Clock, peer: Path, folder: Path) -> None:
    """The commands on a peer's folder, which cover all the documents made so far. Each runs once."""
    file, restored = str(folder / "backup"), str(folder / "restored")
    for name, *arguments in [("backup", str(peer), file), ("restore", restored, file), ("verify", restored)]:
        with clock.time("Command", f"`{name}`"):
            said = subprocess.check_output([BINARY, name, "--dir", *arguments], encoding="utf-8")
    assert "Every checksum and hash is right" in said
