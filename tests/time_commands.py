"""Times every client command and MCP tool on a small, a huge and a crowded document. `./test` does not run it.

cargo build --release && RETRACT_BIN=target/release/retract .venv/bin/pytest -s tests/time_commands.py
"""

import json
import random
import re
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx2
import pytest
from conftest import BINARY, Cluster
from mcp import Client, StdioServerParameters
from test_mcp import CONTRACT, Agent, change

ROUNDS = 9
AGENT_EDITS = 2_000


@dataclass
class Size:
    name: str
    copies: int
    keystrokes: int
    between: int
    crowd: int = 0


SIZES = [Size("small", 1, 0, 0), Size("huge", 300, 3_000_000, 40), Size("crowded", 1, 0, 0, 20_000)]


class Times(defaultdict[str, list[float]]):
    @contextmanager
    def of(self, name: str) -> Iterator[None]:
        began = time.perf_counter()
        yield
        self[name].append(1000 * (time.perf_counter() - began))


class Writer:
    """One author's run, written by offsets into the present text."""

    def __init__(self, cluster: Cluster, doc: str, author: str, kind: str) -> None:
        headers = {"Authorization": f"Bearer {cluster.token(author, kind)}"}
        self.http = httpx2.Client(base_url=f"{cluster.urls[0]}/v1/docs/{doc}/", headers=headers, timeout=120)
        self.run = self.post("runs", {"label": author})["run"]

    def post(self, path: str, body: dict[str, Any]) -> Any:
        while (reply := self.http.post(path, json=body)).status_code == 429:
            time.sleep(reply.json()["error"]["retry_after_ms"] / 1000)
        assert reply.is_success, reply.text
        return reply.json()

    def write(self, edits: list[dict[str, Any]], base: str) -> str:
        return str(self.post("edits", {"run": self.run, "base": base, "edits": edits, "wait_ms": 60_000})["version"])


def contract(copies: int) -> str:
    """The sample again and again, with its clauses numbered on, and one phrase that stands once."""
    numbers = iter(range(1, 10**6))
    return re.sub(r"(?m)^\*\*\d+\.", lambda _: f"**{next(numbers)}.", CONTRACT * copies).replace(
        "48 hours", "T0 hours", 1
    )


def afterthoughts(places: list[int], count: int, chance: random.Random) -> list[dict[str, Any]]:
    """Keystrokes that type a few words and backspace over them, so that history grows and offsets stay."""
    edits: list[dict[str, Any]] = []
    while len(edits) < count:
        at, words = chance.choice(places), " to be deleted again"
        edits += [{"at": at + index, "insert": key} for index, key in enumerate(words)]
        edits += [{"at": at + index, "delete": 1} for index in reversed(range(len(words)))]
    return edits


def build(cluster: Cluster, size: Size) -> tuple[str, str]:
    """A document, and in it an agent's closed run that capitalises words while a lawyer types."""
    text, chance = contract(size.copies), random.Random(1)
    made = json.loads(cluster.command("Rosa", "import", "-", "--json", stdin=text))
    lawyer, agent = Writer(cluster, made["id"], "Lee", "person"), Writer(cluster, made["id"], "drafter", "agent")
    places, version = [found.start() for found in re.finditer(r"\n\n", text)], made["version"]
    for _ in range(size.keystrokes // 10_000):
        version = lawyer.write(afterthoughts(places, 10_000, chance), version)

    def crowd(index: int) -> None:
        lawyer.post("runs", {"label": f"Task {index}"})
        lawyer.post(f"{cluster.urls[0]}/v1/docs", {"title": f"Contract {index}", "text": "Fees are due."})

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(crowd, range(size.crowd)))
    words = [word for word in re.finditer(r"(?<= )[a-z]{4,}(?= )", text) if word[0] != "hours"]
    for word in words[::3][:AGENT_EDITS]:
        version = agent.write([{"at": word.start(), "delete": len(word[0]), "insert": word[0].upper()}], version)
        if size.between:
            version = lawyer.write(afterthoughts(places, size.between, chance), version)
    agent.post(f"runs/{agent.run}/close", {})
    return made["id"], agent.run


def time_commands(cluster: Cluster, doc: str, run: str, folder: Path, times: Times) -> None:
    connection = ["--url", cluster.urls[0], "--token", cluster.token("Rosa")]

    def command(name: str, *arguments: str) -> str:
        with times.of(f"retract {name}"):
            return subprocess.check_output([BINARY, *name.split(), *arguments, *connection], encoding="utf-8")

    doc, run, file = doc[:8], run[:8], str(folder / "copy.md")
    for turn in range(ROUNDS):
        for name in ["print", "outline", "runs", "share"]:
            command(name, doc)
        command("list")
        command("status --wait 5")
        command("print --clause 14", doc)
        command("search", doc, "sales tax")
        command("export", doc, file, "--force")
        command("import", file, "--title", "Copy")
        command("rename", doc, f"Timed {turn}")
        command("edit", doc, f"T{turn} hours", f"T{(turn + 1) % ROUNDS} hours")
        command("show", doc, run)
        command("revert --dry-run", doc, run)
        revert = command("revert", doc, run).split()[-1]
        command("history", doc, revert)
        command("undo", doc, revert)
        command("sweep start drafter --dry-run")
        command("sweep undo", command("sweep start drafter").split()[-1])


async def time_tools(agent: Agent, big_run: str, times: Times) -> None:
    async def tool(name: str, **arguments: Any) -> Any:
        with times.of(f"MCP {name}{' (a clause)' if name == 'read' and arguments else ''}"):
            return await agent.call(name, **arguments)

    for turn in range(ROUNDS):
        for name in ["outline", "read", "list_runs"]:
            await tool(name)
        await tool("search", phrase="sales tax")
        run, read = (await tool("start_run", label="Timing"))["run"], await tool("read", clause="14")
        await tool("rewrite_clause", run=run, clause="14", text=read["text"] + " More.", version=read["version"])
        await tool("edit", run=run, edits=change(f"T{turn} hours", f"T{turn + 1} hours"))
        with times.of("MCP edit (no match)"):
            await agent.refused("edit", run=run, edits=change("report a failure within nine hours", ""))
        await tool("changes_since", version=read["version"])
        await tool("finish_run", run=run)
        await tool("show_run", run=big_run)
        await tool("preview_revert", run=big_run)
        await tool("undo_revert", revert=(await tool("revert", run=big_run))["revert"])


@pytest.mark.anyio
async def test_print_the_times(cluster: Cluster, tmp_path: Path) -> None:
    columns = []
    for size in SIZES:
        (doc, run), times = build(cluster, size), Times(list)
        time_commands(cluster, doc, run, tmp_path, times)
        arguments = ["mcp", "--url", cluster.urls[0], "--token", cluster.token("timer", "agent")]
        async with Client(StdioServerParameters(command=BINARY, args=arguments)) as client:
            await time_tools(Agent(client, doc), run, times)
        # The next size's sweeps must not find this run.
        cluster.command("Rosa", "revert", doc, run)
        columns.append(times)
    print(f"\n| Median (worst) of {ROUNDS}, in ms | {' | '.join(size.name for size in SIZES)} |\n| --- | --- | --- |")
    for name in columns[0]:
        cells = (f"{statistics.median(times[name]):.0f} ({max(times[name]):.0f})" for times in columns)
        print(f"| {name} | {' | '.join(cells)} |")
