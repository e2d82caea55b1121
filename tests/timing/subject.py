"""The documents that calls are timed on, each with a plain model of its text."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import httpx2
from conftest import Cluster

RUN_EDITS = 2_000
# Words of the agent's that a lawyer overwrites, so that reverts have places to report and to settle.
OVERWRITTEN = 20
# The keystrokes in one run of typing, and at one place in the text.
STINT, BURST = 500, 25
QUOTE, PHRASE, CLAUSE = "Marker3x applies", "Marker7x", "4"


@dataclass
class Size:
    name: str
    clauses: int
    keystrokes: int
    # So many more runs in the document, and documents in the cluster.
    crowd: int = 0


class Http:
    """One author's calls to the first peer. A path without a leading slash is under the document."""

    def __init__(self, cluster: Cluster, doc: str, author: str, kind: str = "person") -> None:
        self.url, self.doc, self.token = cluster.urls[0], doc, cluster.token(author, kind)
        self.client = httpx2.Client(headers={"Authorization": f"Bearer {self.token}"}, timeout=120)

    def send(self, path: str, body: dict[str, Any] | None = None) -> httpx2.Response:
        whole = path if path.startswith("/") else f"/v1/docs/{self.doc}{'/' * path[:1].isalpha()}{path}"
        return self.client.request("GET" if body is None else "POST", self.url + whole, json=body)

    def call(self, path: str, body: dict[str, Any] | None = None) -> Any:
        while (reply := self.send(path, body)).status_code == 429:
            time.sleep(reply.json()["error"]["retry_after_ms"] / 1000)
        assert reply.status_code in (200, 201), reply.text
        return reply.json()


@dataclass
class Subject:
    cluster: Cluster
    size: Size
    doc: str
    first_version: str
    first_text: str
    author: str
    run: str
    edits: int
    text: str
    reverted: str

    def http(self, author: str, kind: str = "person") -> Http:
        return Http(self.cluster, self.doc, author, kind)

    def __post_init__(self) -> None:
        self.checker = self.http("checker")

    def expect(self, text: str) -> None:
        if self.checker.call("")["text"] != text:
            raise AssertionError("the text is wrong")

    def clause(self) -> str:
        return self.text[self.text.index(f"## {CLAUSE}. ") : self.text.index(f"\n\n## {int(CLAUSE) + 1}. ")]


def contract(clauses: int) -> str:
    sentence = "The Supplier shall deliver lot {0} within thirty days of the Customer’s order. "
    clause = "## {0}. Lot {0}\n\nMarker{0}x applies. " + (sentence * 12).strip() + "\n\n"
    return "".join(clause.format(number) for number in range(1, clauses + 1))


def type_history(typist: Http, text: str, keystrokes: int, start: int) -> str:
    """Types bursts at scattered places from `start` on, and backspaces over all but the first key of each."""
    model, version, typed = bytearray(text, "cp1252"), typist.call("?brief=true")["version"], BURST // 2 + 1
    for stint in range(0, keystrokes, STINT):
        edits: list[dict[str, Any]] = []
        for burst in range(stint // BURST, (stint + STINT) // BURST):
            at = start + burst * 7_919 % (len(model) - start)
            edits += [{"at": at + key, "insert": " " if key % 6 == 5 else "w"} for key in range(typed)]
            edits += [{"at": at + key, "delete": 1} for key in reversed(range(1, typed))]
            model.insert(at, ord("w"))
        run = typist.call("runs", {"wait_ms": 60_000})["run"]
        version = typist.call("edits", {"run": run, "base": version, "edits": edits, "wait_ms": 60_000})["version"]
    return model.decode("cp1252")


def crowd(clerk: Http, count: int) -> None:
    def add(index: int) -> None:
        clerk.call("runs", {"label": f"Task {index}"})
        clerk.call("/v1/docs", {"title": f"Contract {index}", "text": "Fees are due."})

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add, range(count)))


def build(cluster: Cluster, size: Size) -> Subject:
    """Typing in the second half of a contract, and an agent's closed run that rewrites words in the first."""
    first_text, author = contract(size.clauses), f"drafter-{size.name}"
    made = Http(cluster, "", "Rosa").call("/v1/docs", {"title": size.name, "text": first_text})
    typist, agent = Http(cluster, made["id"], "Lee"), Http(cluster, made["id"], author, "agent")
    half = len(first_text) // 2
    text = type_history(typist, first_text, size.keystrokes, half)
    crowd(typist, size.crowd)

    words = list(re.finditer(r"\b(shall|thirty)\b", text[:half]))[:RUN_EDITS]
    opened = agent.call("runs", {"label": "Capitals"})
    version, written, reverted = opened["version"], list(text[:half]), list(text[:half])
    for word in words:
        edit = {"at": word.start(), "delete": len(word[0]), "insert": word[0].upper()}
        version = agent.call("edits", {"run": opened["run"], "base": version, "edits": [edit]})["version"]
        written[word.start() : word.end()] = word[0].upper()
    agent.call(f"runs/{opened['run']}/close", {})
    for word in words[:OVERWRITTEN]:
        edit = {"at": word.start(), "delete": len(word[0]), "insert": "z" * len(word[0])}
        version = typist.call("edits", {"base": version, "edits": [edit]})["version"]
        written[word.start() : word.end()] = reverted[word.start() : word.end()] = "z" * len(word[0])
    rest = type_history(typist, text, size.keystrokes // 40, half)[half:]
    texts = "".join(written) + rest, "".join(reverted) + rest
    return Subject(cluster, size, made["id"], made["version"], first_text, author, opened["run"], len(words), *texts)
