"""A rolling upgrade from the release in RETRACT_LAST under load, by the steps of upgrading.md, and a program that works through it."""

import contextlib
import importlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from cluster import MACHINES, level_of
from drill import TEXT, Drill, url
from faults import Faults
from wire import now

from clients import WORD, Client, World

ROUGH = ["kill", "pause", "isolate", "split", "one_way", "power", "power_all", "old", "empty"]


def claim(world: World, promises: str, what: str, got: Any, want: Any) -> None:
    world.record(e="claim", doc="upgrade", promises=promises, what=what, got=got, want=want, raced=None, t=now())


def roll(f: Faults, rough: bool) -> None:
    """One server goes back twice on the way. If `rough`, a fault follows each step."""
    old, order = os.environ["RETRACT_LAST"], f.dice.sample(f.c.members, len(f.c.members))

    def status() -> Any:
        return f.admin.insist(lambda: (r := f.admin.call(f.admin.peer(0), "/cluster")[1]).get("safe") and r, 45) or {}

    def install(machine: str, new: bool = True, holds: bool = False) -> None:
        with f.down([machine], "restart", signal.SIGTERM):
            f.c.programs.pop(machine, None)
            f.c.programs |= {} if new else {machine: old}
            f.c.holding = {machine} if holds else f.c.holding - {machine}
        f.safe(60)
        time.sleep(4)

    def step(machine: str, new: bool = True, holds: bool = False) -> None:
        install(machine, new, holds)
        if rough:
            f.play(f.dice.choice(ROUGH))
            f.safe(60)
        seen = status()
        got = [seen.get("level"), {p.get("cores") or 1 for p in seen.get("peers", [])} == {1}]
        claim(f.w, "G2 Z5", f"the level and one core each, after {machine}", got, [level_of(old), True])

    time.sleep(10)
    for m in f.c.members:
        f.keep_copy(m)
    f.play("backup")
    install("lap")
    for m in order[:2]:
        step(m)
    step(order[0], new=False)
    for m in order[:1] + order[2:-1]:
        step(m)
    step(order[-1], holds=True)
    step(order[1], new=False)
    step(order[1])
    install(order[-1])

    def risen() -> bool:
        seen = status()
        servers = [p for p in seen.get("peers", []) if not p["laptop"]]
        return seen.get("level") == level_of(f.c.binary) and all(p["cores"] == f.c.cores[p["machine"]] for p in servers)

    claim(f.w, "G2 Z5", "the level rises and the lanes open", f.wait("level", risen, 60), True)
    f.w.upgrading.value = False
    for kind in ["old", "power_all", "empty"] * rough:
        f.play(kind)
    time.sleep(10)


def program(world: World, author: str, rough: bool, count: int) -> None:
    """Uses the last release's command, and the Python client in PROMISES_CLIENT, with runs of `count` edits."""
    sys.path.insert(1, os.environ.get("PROMISES_CLIENT", str(Path(__file__).parents[2] / "clients/python/src")))
    retract, c = importlib.import_module("retract"), Client(world, author)
    urls = url("m0a", *MACHINES[1:5]).split(",")
    c.dice.shuffle(urls)
    doc, words, errors = retract.Client(urls, c.token).create("Program", TEXT), list[str](), list[str]()
    env = os.environ | {"RETRACT_URL": ",".join(urls), "RETRACT_TOKEN": c.token}
    while c.playing():
        written = list[str]()
        try:
            with doc.run("work") as run:
                while len(written) < count and c.playing():
                    run.replace("Fees", "Fees " + (word := world.word()))
                    written.append(word)
                    time.sleep(0.1)
            if c.dice.random() < 0.5:
                doc.revert(run.id)
                written = []
            line = [os.environ["RETRACT_LAST"], "edit", doc.id, "Law", "Law " + (word := world.word())]
            done = subprocess.run(line, env=env, capture_output=True, text=True, check=False)
            written += [word] * (done.returncode == 0)
            errors += [done.stderr] * (done.returncode != 0)
        except retract.RetractError as error:
            if getattr(error, "code", None) == "run_closed":
                world.record(e="note", what="runs of a program that got `run_closed` in the upgrade")
            else:
                errors.append(repr(error))
        words += written
        if errors and rough:  # Its text is in doubt from here on
            return
    claim(world, "G1", "calls that failed", errors, [])
    claim(world, "G1", "the words", sorted(WORD.findall(doc.read().text)), sorted(words))


def outdated_laptop(d: Drill) -> None:
    if not (old := os.environ.get("RETRACT_LAST")):
        return
    with contextlib.ExitStack() as undo:
        undo.callback(d.c.programs.clear)
        d.c.programs.update(dict.fromkeys(MACHINES, old))
        d = Drill(d.c, d.w, d.folder + "-old", 3)
        ada = d.laptop(doc := d.new())
        with d.f.down(["m3"]):
            for m in ("m1", "m2"):
                with d.f.down([m], "restart", signal.SIGTERM):
                    del d.c.programs[m]
            risen = d.soon(lambda: d.status().get("level") != level_of(old), patience=6)
            d.claim("G2", "the level rises with an old server down", risen, False)
            del d.c.programs["m3"]
        d.comes("G2", "the level with only a laptop old", lambda: d.status().get("level"), level_of(d.c.binary))
        d.comes("G4", "its health", lambda: d.health("lap"), "outdated", 30)
        d.claim("G4", "an edit there", d.edit("lap", doc, "30", "45", ada, wait_ms=500).get("saved"), False)
        with d.f.down(["lap"], "restart", signal.SIGTERM):
            del d.c.programs["lap"]
        d.comes("G4 G5", "its edit after the upgrade", lambda: d.text("m2", doc), TEXT.replace("30", "45"))


DRILLS = {outdated_laptop: 3}
