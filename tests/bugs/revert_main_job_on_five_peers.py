"""The main job on five peers, in Markdown and in Word. An agent makes 2,000 edits in one clause, while six lawyers type, and
add, delete and move paragraphs beside it. Two reviewers take the run back at once while a peer is killed, and one undoes that.

Every peer's text and exported file are read after each step. Each writer builds on their own last version, so all their work
races whatever the timing, and the right texts are known.
"""

import base64
import io
import random
import re
import xml.etree.ElementTree as ET
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from _cluster import Peer, cluster, settle, text
from _lines import docx, para
from _peers import ROOT, ok, token, until, verdict

Request = list[dict]
W = "{http://schemas.openxmlformats.org/wordprocessingml/2006/main}"
CONTRACT = (ROOT / "crates/retract/src/demo/sample.md").read_text()
IN_CLAUSE, IN_MOVED, IN_DELETED = " Ann adds this.", " Eve adds that.", "Fay wrote here."
NEW = "Ben has written a new paragraph."
AGENT, REVIEWERS = token("agent", "agent"), [token("rae"), token("rob")]
LAWYERS = [token(name) for name in ("ann", "ben", "cat", "dan", "eve", "fay")]
PEERS = cluster(5, relayed=False)


def at_once(*jobs: Callable) -> list:
    with ThreadPoolExecutor(len(jobs)) as pool:
        return [done.result() for done in [pool.submit(job) for job in jobs]]


def splice(at: int, delete: int, insert: str) -> dict:
    return {"at": at, "delete": delete, "insert": insert}


def keys(at: int, words: str) -> list[Request]:
    return [[splice(at + n, 0, key)] for n, key in enumerate(words)]


def drafting(at: int, clause: str) -> tuple[list[Request], str]:
    """The agent's requests, and the clause after them. Its first and last words stay."""
    rng, words, edits = random.Random(47), clause.split(" "), []
    for n in range(2_000):
        index = rng.randrange(3, len(words) - 2)
        start, old = at + len(" ".join(words[:index])) + 1, words[index]
        new = rng.choice([[f"draft{n}"], [f"draft{n}", old], [] if len(words) > 20 else [f"draft{n}", old]])
        words[index : index + 1] = new
        ways = [splice(start, len(old) + 1, ""), splice(start, len(old), f"draft{n}"), splice(start, 0, f"draft{n} ")]
        edits.append(ways[len(new)])
    return [edits[n : n + 20] for n in range(0, len(edits), 20)], " ".join(words)


def work(peer: Peer, who: str, doc: str, base: str, requests: list[Request]) -> str:
    run = ok(peer, who, doc + "/runs", {"label": "work"})["run"]
    for edits in requests:
        base = ok(peer, who, doc + "/edits", {"run": run, "base": base, "edits": edits, "wait_ms": 30_000})["version"]
    ok(peer, who, f"{doc}/runs/{run}/close", {})
    return run


def worded(lines: list[str]) -> list[list[str]]:
    """Without numbers and Markdown's marks."""
    return [words for line in lines if (words := re.findall(r"[A-Za-z]\w*", line))]


def exported(peer: Peer, doc: str) -> list[str]:
    file = zipfile.ZipFile(io.BytesIO(base64.b64decode(ok(peer, REVIEWERS[0], doc + "/exports", {})["docx"])))
    paragraphs = ET.fromstring(file.read("word/document.xml")).iter(W + "p")
    return ["".join(it.text or "" for it in one.iter(W + "t")) for one in paragraphs]


def expect(step: str, peers: list[Peer], doc: str, body: str, header: str) -> None:
    for peer in peers:
        if not until(lambda peer=peer: text(peer, doc) == body + header, 30):
            print(f"{step}, {peer.name}\n  got  {text(peer, doc)!r}\n  want {body + header!r}")
            verdict(True)
        file, lines = exported(peer, doc), body.splitlines()
        if file != lines if header else worded(file) != worded(lines):
            print(f"{step}, the export of {peer.name}\n  got  {file!r}\n  want {lines!r}")
            verdict(True)


def play(content: dict, gap: str, header: str) -> None:
    made = ok(PEERS[0], REVIEWERS[0], "/docs", {"title": "Contract", **content})
    doc = "/docs/" + made["id"]
    first = text(PEERS[0], doc).removesuffix(header)
    lines = first.split(gap)
    index = next(
        n for n in range(1, len(lines)) if all(len(it) > 60 and it.endswith(".") for it in lines[n - 1 : n + 2])
    )
    deleted, clause, moved = lines[index - 1 : index + 2]
    above, start, below = (first.index(it) for it in (deleted, clause, moved))
    end, target = start + len(clause), index + 4
    requests, drafted = drafting(start, clause)
    theirs = [
        keys(end, IN_CLAUSE),
        keys(end, gap + NEW),
        [[splice(above - len(gap), len(gap + deleted), "")]],
        [[{"move": {"at": below, "len": len(moved + gap), "to": len(gap.join(lines[:target]) + gap)}}]],
        keys(below + len(moved), IN_MOVED),
        keys(above + len(deleted), " " + IN_DELETED),
    ]
    writers = zip(PEERS * 2, [AGENT, *LAWYERS], [requests, *theirs], strict=False)
    run, *_ = at_once(*(partial(work, peer, who, doc, made["version"], each) for peer, who, each in writers))

    def with_clause(words: str) -> str:
        near = [" " + IN_DELETED, words + IN_CLAUSE, NEW]
        return gap.join([*lines[: index - 1], *near, *lines[index + 2 : target], moved + IN_MOVED, *lines[target:]])

    expect("drafted", PEERS, doc, with_clause(drafted), header)
    settle(PEERS)
    killed, *alive = PEERS
    body = {"run": run, "wait_ms": 30_000}
    reverts = [partial(ok, peer, who, doc + "/reverts", body) for peer, who in zip(alive, REVIEWERS, strict=False)]
    revert, *_ = at_once(*reverts, killed.stop)
    expect("taken back", alive, doc, with_clause(clause), header)
    ok(alive[0], REVIEWERS[0], f"{doc}/reverts/{revert['revert']}/undo", {"wait_ms": 30_000})
    killed.start()
    settle(PEERS)
    expect("undone", PEERS, doc, with_clause(drafted), header)


def paragraph(line: str) -> str:
    """Word numbers the headings and the clauses."""
    number, words = re.fullmatch(r"(?:#+ )?([\d.]+ )?(.*)", line.replace("*", "").replace("&", "&amp;")).groups()
    return para(words, number and int(not line.startswith("#")))


play({"text": CONTRACT}, "\n\n", "")
play({"docx": docx("".join(paragraph(line) for line in CONTRACT.splitlines() if line))}, "\n", "Confidential\n")
verdict(False)
