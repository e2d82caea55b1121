#!/usr/bin/env python3
"""Times the review queue, search and `all` on a cluster of this machine, and checks each answer. See docs/speed.md.

The first run makes the documents in FOLDER. Each run starts the servers anew, so no document is in memory at first.
"""

import argparse
import base64
import json
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from functools import cache
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import quote

CHARACTERS = 50_000
PER_PARTY = 40
WAITING_ONE_IN = 3

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("retract", type=Path, help="the program")
parser.add_argument("folder", type=Path)
parser.add_argument("contracts", type=Path, nargs="+", help="texts, whose paragraphs are mixed, and any Word files")
for option, default in {"documents": 60_000, "servers": 10, "cores": 2, "calls": 200, "port": 9300}.items():
    parser.add_argument(f"--{option}", type=int, default=default, help=f"default: {default}")
ARGS = parser.parse_args()
KEY = ARGS.folder / "key"
PARTIES = ARGS.documents // PER_PARTY


def command(*arguments: object) -> str:
    return subprocess.check_output([ARGS.retract, *map(str, arguments)], text=True)


@cache
def token(kind: str) -> str:
    return command("token", "--author", f"{kind} {os.getpid()}", "--kind", kind, "--key", KEY).split()[0]


@cache
def connection(server: int) -> HTTPConnection:
    return HTTPConnection("127.0.0.1", ARGS.port + server)


def start_afresh() -> None:
    """Gives a new process its own connections, and authors whose pace is their own."""
    connection.cache_clear()
    token.cache_clear()


def call(path: str, body: object = None, kind: str = "person") -> Any:
    """Asks any server, and again if that is busy or has closed an idle connection."""
    for _ in range(600):
        line, headers = connection(random.randrange(ARGS.servers)), {"Authorization": f"Bearer {token(kind)}"}
        with suppress(ConnectionError):
            line.request("POST" if body else "GET", f"/v1{path}", json.dumps(body) if body else None, headers)
            response = line.getresponse()
            reply = json.loads(response.read())
            if response.status not in (429, 503):
                assert response.status < 300, reply
                return reply
            time.sleep(0.1)
        line.close()
    raise TimeoutError(path)


@cache
def paragraphs() -> list[str]:
    return [it for path in ARGS.contracts if path.suffix != ".docx" for it in path.read_text().split("\n\n")]


def contract(number: int) -> str:
    mixed = random.Random(number).sample(paragraphs(), len(paragraphs()))
    return "\n\n".join([f"Contract {number} with Party{number % PARTIES} Limited.", *mixed * 10])[:CHARACTERS]


def replace(doc: str, find: str, new: str, task: str = "terms") -> Any:
    edits = [{"find": find, "replace": new, "all": True}]
    return call(f"/docs/{doc}/edits", {"task": task, "edits": edits, "key": f"{task} {find} {new}"}, "agent")


def make(number: int) -> str:
    doc: str = call("/docs", {"title": f"Contract {number}", "text": contract(number), "key": str(number)})["id"]
    if number % WAITING_ONE_IN == 0:
        replace(doc, f"Contract {number} with", f"Contract {number} made with", "playbook")
    return doc


def await_state(holds: Callable[[], bool], gap: float = 0.01) -> None:
    deadline = time.monotonic() + 600
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(gap)


def is_indexed() -> bool:
    return not call("/search?q=zebra")["unreachable"]


@contextmanager
def cluster() -> Iterator[None]:
    def start(n: int) -> subprocess.Popen[bytes]:
        http, listen, first = (f"127.0.0.1:{ARGS.port + at}" for at in (n, ARGS.servers + n, ARGS.servers))
        flags = {
            "cores": ARGS.cores,
            "machine": f"m{n}",
            "dir": ARGS.folder / f"m{n}",
            "key": KEY,
            "http": http,
            "listen": listen,
        }
        arguments = [ARGS.retract, "peer", f"--join={first}", *(f"--{name}={it}" for name, it in flags.items())]
        with (ARGS.folder / f"m{n}.log").open("w") as log:
            return subprocess.Popen(arguments, stdout=log, stderr=log)

    servers = [start(n) for n in range(ARGS.servers)]
    try:
        time.sleep(5)
        await_state(is_indexed, 1)
        yield
    finally:
        for server in servers:
            server.terminate()
        for server in servers:
            server.wait()


def report(name: str, work: Callable[[Any], bool], inputs: list[Any]) -> None:
    times = []
    for each in inputs:
        began = time.perf_counter()
        assert work(each), f"{name} is wrong for {each}"
        times.append(1000 * (time.perf_counter() - began))
        # Or the caller would be held to its share of a server.
        time.sleep(0.02)
    times.sort()
    figures = (times[min(len(times) - 1, len(times) * share // 100)] for share in (50, 99, 100))
    print(f"{name:32}{len(times):5}", *(f"{it:7.1f}" for it in figures), flush=True)


def finds(phrase: str, count: int) -> bool:
    found = call(f"/search?limit=20&q={quote(phrase)}")
    return bool(found["whole"] and len(found["docs"]) == count)


def measure(docs: list[str]) -> None:
    def has_queue(query: str) -> bool:
        queue, total = call(f"/review?limit=50&{query}"), len(docs[::WAITING_ONE_IN])
        return bool(queue["whole"] and len(queue["runs"]) == 50 and queue["total"] >= total)

    def is_queued(doc: str) -> bool:
        run = replace(doc, "Contract", f"Contract {time.time_ns()}")["run"]
        await_state(lambda: any(it["run"] == run for it in call("/review?limit=5")["runs"]))
        return True

    def is_found(doc: str) -> bool:
        replace(doc, "Contract", f"Contract {(word := f'x{time.time_ns()}')}")
        await_state(lambda: len(call(f"/search?q={word}")["docs"]) == 1)
        return True

    def with_places(number: int) -> str:
        pieces = contract(number).split(" the ")
        for at in random.sample(range(1, len(pieces)), 100):
            pieces[at] = f"77 weeks {pieces[at]}"
        return str(call("/docs", {"title": "Copy", "text": " the ".join(pieces)})["id"])

    print(f"{'ms':32}calls  median    p99   worst")
    parties = [f"Party{it} Limited" for it in random.sample(range(PARTIES), min(PARTIES, ARGS.calls))]
    report("queue, 50 runs", has_queue, ["", "task=playbook"] * (ARGS.calls // 2))
    common = ["of the", "the", "in accordance with", "of this agreement"] * (ARGS.calls // 4)
    report("search, a common phrase", lambda it: finds(it, 20), common)
    report("search, a party, not in memory", lambda it: finds(it, 20), parties)
    report("search, in no document", lambda it: finds(f"the of {it}", 0), ["the", "and", "zebra"] * (ARGS.calls // 3))
    report("an edit, until it is queued", is_queued, random.sample(docs, 20))
    report("an edit, until it is found", is_found, random.sample(docs, 20))
    copies = [with_places(random.randrange(len(docs))) for _ in range(ARGS.calls // 2)]
    report("all, 100 matches", lambda it: bool(replace(it, "77 weeks", "9 months")["matches"] == 100), copies)
    for path in (it for it in ARGS.contracts if it.suffix == ".docx"):
        file = {"title": "Word", "docx": base64.b64encode(path.read_bytes()).decode()}
        copies = [call("/docs", file)["id"] for _ in range(20)]
        matches = replace(copies.pop(), "any", "every")["matches"]
        report(f"all, {matches} matches in Word", lambda it: bool(replace(it, "any", "every")["changed"]), copies)


if __name__ == "__main__":
    made = ARGS.folder / "documents.json"
    if not made.exists():
        ARGS.folder.mkdir()
        command("init", KEY)
        command("found", "--dir", ARGS.folder / "m0")
        with cluster(), ProcessPoolExecutor(4 * ARGS.servers, initializer=start_afresh) as pool:
            began = time.monotonic()
            made.write_text(json.dumps(list(pool.map(make, range(ARGS.documents), chunksize=20))))
            await_state(is_indexed, 1)
            print(f"Made and indexed {ARGS.documents} documents in {time.monotonic() - began:.0f} s", flush=True)
            time.sleep(10)
    with cluster():
        measure(json.loads(made.read_text()))
