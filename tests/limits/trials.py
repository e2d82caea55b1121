"""Tries the calls at and past docs/limits.md, each on three new peers that may take 2 GiB of memory.

    python3 tests/limits/trials.py target/release/retract [TRIAL...]

It fails if a peer dies, leaves a health call unanswered for a second, or answers wrongly. On a machine that has more work
than cores before the trials begin, time spent waiting for a core does not count, and with BY_WORK=1 only the event
loop's processor time does. It needs Linux.
"""

from __future__ import annotations

import json
import os
import random
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path
from typing import Any

from peers import Client, Cluster

MOST_CHARS, MOST_BYTES, MOST_EDITS = 10_000_000, 32 << 20, 100_000
WORDS = "the supplier shall pay within days notice party agreement customer fees term written any other".split()  # noqa: SIM905
PATIENCE_S = 240
TRIALS: list[Callable[[Cluster], None]] = []


def trial(each: Callable[[Cluster], None]) -> Callable[[Cluster], None]:
    TRIALS.append(each)
    return each


def contract(chars: int, seed: int = 0) -> str:
    rng, lines, size = random.Random(seed), list[str](), 0
    while size < chars:
        sentences = (" ".join(rng.choices(WORDS, k=12)).capitalize() + f" {rng.randrange(10**6)}." for _ in range(3))
        lines.append(f"{len(lines) + 1}. Terms\n{' '.join(sentences)}\n\n")
        size += len(lines[-1])
    return "".join(lines)[:chars]


def scattered(chars: int, count: int, insert: str = "X") -> list[dict[str, Any]]:
    return [{"at": at, "delete": 1, "insert": insert} for at in range(chars - 9, 0, -(chars // count))][:count]


def at_once(client: Client, count: int, work: Callable[[Client], Any]) -> None:
    with ThreadPoolExecutor(count) as pool:
        list(pool.map(work, [client.copy() for _ in range(count)]))


def take_back(reviewer: Client, doc: str, **selection: Any) -> None:
    """Every call that has to do with one revert."""
    reviewer.call(f"{doc}/reverts", {**selection, "dry_run": True})
    revert = reviewer.call(f"{doc}/reverts", {**selection, "wait_ms": 60_000})["revert"]
    for path in (f"/reverts/{revert}", f"/reverts/{revert}/effect", "/reverts", "/runs?limit=1000"):
        reviewer.call(doc + path)
    places = reviewer.call(f"{doc}/places")
    for place in places["places"][:1]:
        reviewer.call(f"{doc}/places/{place['id']}/settle", {"action": "remove", "previewed": places["version"]})
    reviewer.call(f"{doc}/reverts/{revert}/undo", {"wait_ms": 60_000})


@trial
def largest_texts(cluster: Cluster) -> None:
    for text in (contract(MOST_CHARS), "\U0001f600" * 8_000_000, "\n" * MOST_CHARS, "1. a\n" * 2_000_000):
        doc, version = cluster.ada.create(text)
        for path in ("", f"?at={version}", "/outline", "/search?q=a&limit=1000", "/authorship", "/clauses/7"):
            cluster.ada.send(doc + path)
        cluster.ada.live(doc).expect("welcome")
    cluster.ada.call("/v1/docs", {"title": "T", "text": "a" * (MOST_CHARS + 1)}, 413)
    cluster.ada.call("/v1/docs", {"title": "T", "text": "\u6f22" * 11_200_000}, 413)


@trial
def outlines_at_once(cluster: Cluster) -> None:
    for text in ("1. a\n" * 2_000_000, ("1. a" + " word" * 7 + "\n") * 250_000):
        doc, _ = cluster.ada.create(text)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(Client.send, (cluster.ada, cluster.ben, cluster.agent), [f"{doc}/outline"] * 3))


@trial
def emoji_that_stand_apart(cluster: Cluster) -> None:
    doc, version = cluster.ada.create("Terms")
    too_many = [{"at": 0, "insert": "\U0001f600a" * 4_000_000}]
    cluster.agent.call(f"{doc}/edits", {"base": version, "edits": too_many}, 413)
    added = cluster.agent.edit(doc, version, [{"at": 0, "insert": "\U0001f600 a\n" * 100_000}])
    take_back(cluster.ada, doc, run=added["run"])


@trial
def most_moves(cluster: Cluster) -> None:
    text, rng = contract(1_000_000), random.Random(0)
    doc, version = cluster.ada.create(text)
    for length in [200] * 10 + [400_000]:
        moves = [
            {"at": rng.randrange(100_000), "len": length, "to": rng.randrange(10**6 // 2, 10**6)} for _ in range(100)
        ]
        for some in (moves, moves[:1]):
            _, reply = cluster.agent.send(f"{doc}/edits", {"base": version, "edits": [{"move": one} for one in some]})
            version = reply.get("version", version)
    take_back(cluster.ada, doc, author="drafter")
    doc, version = cluster.ada.create(text)
    shuffled = "\n\n".join(rng.sample(text.split("\n\n"), text.count("\n\n")))
    cluster.ada.send(f"{doc}/edits", {"base": version, "edits": [{"text": shuffled}]})


@trial
def many_reads_at_once(cluster: Cluster) -> None:
    doc, _ = cluster.ada.create(contract(MOST_CHARS))
    for path in ("", "/search?q=fees"):
        at_once(cluster.agent, 256, lambda client, path=path: client.send(doc + path)[0])  # type: ignore[misc]


@trial
def most_edits_in_a_request(cluster: Cluster) -> None:
    doc, version = cluster.ada.create(contract(9_800_000))
    edited = cluster.agent.edit(doc, version, scattered(9_800_000, MOST_EDITS))
    run = edited["run"]
    for path in (f"/changes?since={version}", f"?at={version}", "/authorship"):
        cluster.ada.call(doc + path)
    passages = [passage["id"] for passage in cluster.ada.call(f"{doc}/runs/{run}/passages")["passages"]]
    take_back(cluster.ada, doc, run=run)
    take_back(cluster.ada, doc, run=run, passages=passages)
    for redo in (False, True):
        cluster.agent.call(f"{doc}/edits/undo", {"first": edited["change"], "last": edited["change"], "redo": redo})
    cluster.agent.call(f"{doc}/edits", {"base": version, "edits": [{"at": 0}] * (MOST_EDITS + 1)}, 413)


@trial
def most_edits_in_one_place(cluster: Cluster) -> None:
    doc, version = cluster.ada.create("a\U0001f600" * 100_000)
    rng = random.Random(0)
    for edits in (
        [{"at": 0, "insert": "x"}] * MOST_EDITS,
        [{"at": at, "insert": "x"} for at in range(MOST_EDITS)],
        [{"at": 0, "delete": 1, "insert": "word "[index % 5]} for index in range(MOST_EDITS)],
        [{"at": 3 * rng.randrange(100_000), "insert": "a\U0001f600"} for _ in range(MOST_EDITS)],
    ):
        cluster.ada.send(f"{doc}/edits", {"base": version, "unit": "utf16", "edits": edits})


@trial
def whole_texts_and_pastes(cluster: Cluster) -> None:
    text = contract(4_900_000)
    for new in (text.replace("fees", "dues"), contract(4_900_000, 1)):
        for edit in ({"text": new}, {"at": 0, "delete": len(text), "insert": new}):
            doc, version = cluster.ada.create(text)
            take_back(cluster.ada, doc, run=cluster.agent.edit(doc, version, [edit])["run"])


@trial
def most_quotes(cluster: Cluster) -> None:
    for chars, count in ((10_000, 10_000), (950_000, 1_000)):
        doc, _ = cluster.ada.create("Start0 " + contract(chars))
        cluster.agent.edit(doc, None, [{"find": f"Start{n}", "replace": f"Start{n + 1}"} for n in range(count)])
    cluster.agent.call(f"{doc}/edits", {"edits": [{"find": "a", "replace": "b"}] * 10_001}, 413)
    cluster.agent.send(f"{doc}/edits", {"edits": [{"find": contract(20_000_000, 1), "replace": ""}]})


@trial
def bodies_of_tiny_values(cluster: Cluster) -> None:
    doc, version = cluster.ada.create("Terms")
    run = cluster.ada.edit(doc, version, [{"at": 0, "insert": "x"}])["run"]

    def filled(start: str, item: str, end: str = "]}") -> bytes:
        return (start + ",".join([item] * ((MOST_BYTES - 200) // (len(item) + 1))) + end).encode()

    for path, body in (
        (f"{doc}/edits", filled(f'{{"base":"{version}","edits":[', '{"at":0}')),
        (f"{doc}/edits", filled('{"edits":[{"at":[', "[0]", "]}]}")),
        (f"{doc}/reverts", filled(f'{{"run":"{run}","passages":[', '"p"')),
        (f"{doc}/reverts", filled('{"author":"a","since":[', "[0]")),
        (f"{doc}/share", filled('{"authors":[', '"a"')),
        ("/v1/docs", filled('{"title":"T","authors":[', '"a"')),
        (f"{doc}/edits", filled('{"edits":[{"at":0}],"base":"v', "A" * 9_999, '"}').replace(b",A", b"AA")),
    ):
        at_once(cluster.ada, 4, lambda client, path=path, body=body: client.send(path, body))  # type: ignore[misc]


@trial
def largest_frames(cluster: Cluster) -> None:
    doc, version = cluster.ada.create("Terms")
    key = '{"at":0,"insert":"x"}'
    first = f'{{"edit":{{"n":2,"base":"{version}","splices":[%s]}}}}'
    keys = "".join(f'\n{{"edit":{{"n":{n},"splices":[{key}]}}}}' for n in range(3, 100_000))
    for frame in (
        first % ",".join(['{"at":0}'] * 3_700_000),
        first % key + keys,
        "\n" * 30_000_000,
        " " * (MOST_BYTES + 1),
    ):
        live = cluster.ada.live(doc, write_only=True)
        live.send('{"open":{"n":1}}')
        live.expect("opened")
        live.send(frame)
        live.send('{"ping":{}}')
        next((message for message in live.messages() if "error" in message or message.get("pong")), None)


@trial
def sockets_that_never_read(cluster: Cluster) -> None:
    doc, _ = cluster.ada.create(contract(MOST_CHARS))
    stalled = [cluster.agent.live(doc) for _ in range(400)]
    time.sleep(10)
    cluster.ada.live(doc).expect("welcome")
    del stalled


@trial
def a_paste_before_a_crowd(cluster: Cluster) -> None:
    doc, version = cluster.ada.create("Terms")
    crowd = [cluster.client(f"lawyer{number}").live(doc) for number in range(150)]
    for live in crowd:
        live.expect("welcome")
    cluster.agent.edit(doc, version, [{"at": 0, "insert": "\u6f22" * 9_000_000}])
    # Those for whom there is no memory are told to connect again.
    for live in crowd[::30]:
        next(message for message in live.messages() if "error" in message or message.get("change", {}).get("patches"))


@trial
def an_authors_many_runs(cluster: Cluster) -> None:
    doc, version = cluster.ada.create(contract(100_000))
    writer = cluster.agent.live(doc, write_only=True)
    for n in range(0, 30_000, 2):
        edit = {"n": n + 2, "base": version, "splices": [{"at": 3 * n, "insert": "new "}]}
        writer.send(json.dumps({"open": {"n": n + 1}}) + "\n" + json.dumps({"edit": edit}))
        writer.expect("change")
    editors = [cluster.client("ben", peer=peer).live(doc) for peer in range(3)]
    for editor in editors:
        editor.expect("welcome")
    take_back(cluster.ada, doc, author="drafter")
    for editor in editors:
        editor.expect("revert")
    cluster.ada.call("/v1/sweeps", {"author": "drafter", "wait_ms": 60_000})


@trial
def edits_that_share_a_base(cluster: Cluster) -> None:
    doc, _ = cluster.ada.create(contract(100_000))
    opened = cluster.agent.call(f"{doc}/runs", {})
    for at in range(0, 100_000, 50):
        cluster.agent.edit(doc, opened["version"], [{"at": at, "insert": "new "}], run=opened["run"])
    version = cluster.ada.call(f"{doc}?brief=true")["version"]
    if len(version) > 2_000:
        raise AssertionError(f"the version has {len(version)} characters")
    take_back(cluster.ada, doc, run=opened["run"])


@trial
def a_full_history(cluster: Cluster) -> None:
    doc, version = cluster.ada.create("Terms")
    for edits in [[{"at": 0, "insert": contract(9_000_000)}], [{"at": 0, "delete": 9_000_000}]] * 32:
        status, reply = cluster.agent.send(f"{doc}/edits", {"base": version, "edits": edits, "wait_ms": 60_000})
        if status == 413:
            break
        version = reply["version"]
    take_back(cluster.ada, doc, author="drafter")
    cluster.ada.edit(doc, version, [{"at": 0, "insert": contract(1_000_000)}])


@trial
def most_places(cluster: Cluster) -> None:
    doc, version = cluster.ada.create("Terms\n")
    added = cluster.agent.edit(doc, version, [{"at": 6, "insert": "The fees are due now.\n" * 40_000}])
    words = [{"at": 10 + 22 * line, "delete": 4, "insert": "sums"} for line in range(40_000)]
    cluster.ben.edit(doc, added["version"], words)
    take_back(cluster.ada, doc, run=added["run"])


@trial
def most_readers(cluster: Cluster) -> None:
    authors = ["drafter", *(f"lawyer{number}@ledgerline.example" for number in range(4_000))]
    for _ in range(700):
        doc, version = cluster.ada.create("Terms", authors=authors)
        cluster.agent.edit(doc, version, [{"at": 0, "insert": "x"}])
    swept = cluster.ada.call("/v1/sweeps", {"author": "drafter", "wait_ms": 60_000})
    found = (len(cluster.ada.call("/v1/docs?limit=1000")["docs"]), len(swept["docs"]), swept["complete"])
    if found != (700, 700, True):
        left = {(each["state"], each["saved"], str(each.get("error"))) for each in swept["docs"]}
        raise AssertionError(f"a list or a sweep is not complete: {found} {swept['unreachable']} {left}")
    for turn in range(20):
        cluster.ada.send(f"{doc}/share", {"authors": [f"{turn}-{number}".ljust(100, "x") for number in range(4_999)]})
    cluster.ada.call(f"{doc}/access")
    cluster.ada.call(f"{doc}/share", {"authors": [str(number).ljust(1_000, "x") for number in range(4_999)]}, 413)
    cluster.ada.call(f"{doc}/share", {"authors": [str(number) for number in range(5_001)]}, 413)


def give_up(*_: object) -> None:
    raise TimeoutError(f"it took over {PATIENCE_S} s")


def attempt(binary: str, each: Callable[[Cluster], None], is_machine_busy: bool) -> bool:
    with tempfile.TemporaryDirectory() as folder:
        cluster, problem = Cluster(binary, Path(folder)), ""
        cluster.watch()
        began = time.monotonic()
        signal.signal(signal.SIGALRM, give_up)
        signal.alarm(PATIENCE_S)
        try:
            each(cluster)
        except (AssertionError, OSError, HTTPException, StopIteration) as error:
            problem = repr(error)
        finally:
            signal.alarm(0)
            wait_s, work_s, held_s, peak_bytes = cluster.stop()
    memory = "a peer died" if peak_bytes is None else f"{peak_bytes >> 20} MiB"
    held = f"waited {wait_s:5.2f} s, loop held {held_s:5.2f} s, at work {work_s:5.2f} s"
    print(f"{each.__name__:28}{time.monotonic() - began:6.1f} s, {held}, {memory:>11} {problem}", flush=True)
    judged_s = work_s if os.environ.get("BY_WORK") else held_s if is_machine_busy else wait_s
    return judged_s < 1 and peak_bytes is not None and not problem


def main(known: list[Callable[[Cluster], None]]) -> None:
    chosen = [each for each in known if each.__name__ in sys.argv[2:] or len(sys.argv) == 2]
    if unknown := set(sys.argv[2:]) - {each.__name__ for each in known}:
        sys.exit(f"There is no trial named {', '.join(unknown)}.")
    is_busy = os.getloadavg()[0] > (os.cpu_count() or 1)
    if is_busy:
        print("The machine is busy, so time spent waiting for a core does not count.", flush=True)
    with ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 8), max_tasks_per_child=1) as trials:
        results = list(trials.map(attempt, [sys.argv[1]] * len(chosen), chosen, [is_busy] * len(chosen)))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    sys.exit(not all(results))


if __name__ == "__main__":
    main(TRIALS)
