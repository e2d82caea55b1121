"""Acts out the steps of a case on one document, over HTTP, and remembers what stood and who typed it."""

from __future__ import annotations

import http.client
import json
import re
import time
from collections import Counter
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]
Splice = tuple[int, int, str]

PEOPLE = ("lee", "kim")
AGENTS = {"agent": "agent", "agent_again": "agent", "agent2": "agent2"}  # run: author
REVIEWER, SETTLER = "rae", "sam"
SELECT, BACKSPACE, SPLICE = STYLES = ("select and type", "backspace and type", "one splice")

UNSPACED = "\u3040-\u30ff\u3400-\u9fff"  # Scripts without spaces: each character counts as a word.
WORD = re.compile(rf"[{UNSPACED}]|[^\W_{UNSPACED}]+(?:[-'’.,][^\W_{UNSPACED}]+)*")


def fold(text: str) -> str:
    """The text without its styles of quotation marks, spaces and line ends."""
    text = re.sub(r"\s*[\r\n]\s*", "\n", text.translate(str.maketrans("‘’“”", "''\"\"")))
    return re.sub(r"[^\S\n]+", " ", text).strip()


def words(text: str) -> Counter[str]:
    return Counter(WORD.findall(fold(text)))


def listed(value: Any) -> list[Any]:
    return value if isinstance(value, list) else [value]


def spliced(text: str, splices: list[Splice]) -> str:
    for at, delete, insert in splices:
        text = text[:at] + insert + text[at + delete :]
    return text


def writer(step: Json) -> str | None:
    return next((run for run in (*PEOPLE, *AGENTS) if run in step), None)


class Fault(Exception):
    """`silent`: the result was wrong and had no mark. `lacks_choices`: the product does not know section 2."""

    def __init__(self, rule: str, message: str, silent: bool = False, lacks_choices: bool = False) -> None:
        super().__init__(rule, message, silent, lacks_choices)
        self.rule, self.message, self.silent, self.lacks_choices = rule, message, silent, lacks_choices


def locate(text: str, pattern: str, every: bool = False) -> list[Splice]:
    """The splices, last first, that `before[old|new]after` stands for."""
    parts = re.fullmatch(r"(.*?)\[(.*?)\|(.*?)\](.*)", pattern, re.DOTALL)
    assert parts, f"{pattern!r} is not an edit"
    before, old, new, after = parts.groups()
    inside = ".*?".join(map(re.escape, old.split("…")))
    found = list(re.finditer(f"(?<={re.escape(before)}){inside}(?={re.escape(after)})", text, re.DOTALL))
    if not found or (len(found) > 1 and not every):
        raise Fault("the story", f"{pattern!r} matches {len(found)} times in {text!r}")
    return [(match.start(), len(match[0]), new) for match in reversed(found)]


class Api:
    def __init__(self, url: str, tokens: dict[str, str]) -> None:
        self.url, self.tokens = url, tokens
        self.connections: dict[str, http.client.HTTPConnection] = {}

    def call(self, url: str, author: str, path: str, body: Json | None = None) -> Json:
        """The reply, which may be an error."""
        if url not in self.connections:
            self.connections[url] = http.client.HTTPConnection(url.removeprefix("http://"), timeout=30)
        connection, data = self.connections[url], None if body is None else json.dumps(body).encode()
        while True:
            connection.request(
                "POST" if data else "GET", "/v1" + path, data, {"Authorization": "Bearer " + self.tokens[author]}
            )
            response = connection.getresponse()
            reply: Json = json.loads(response.read())
            if response.status != 429:
                break
            time.sleep(reply["error"].get("retry_after_ms", 50) / 1000)
        if response.status >= 500:
            raise Fault("the API", f"{path} answered {response.status}: {reply}")
        if response.status == 400 and re.search(
            "unknown (field|variant) `(contested|choices|keep)`", reply["error"]["message"]
        ):
            raise Fault("2", "the product does not offer the choices", lacks_choices=True)
        return reply


@dataclass(frozen=True)
class View:
    version: str
    text: str


@dataclass
class Story:
    api: Api
    start: str
    style: str
    runs: dict[str, str] = field(default_factory=dict)
    versions: list[str] = field(default_factory=list)  # Every text that stood between two edits.
    glimpses: list[str] = field(default_factory=list)  # Those, and the half-typed ones.
    before_run: dict[str, str] = field(default_factory=dict)
    owned: dict[str, Counter[str]] = field(default_factory=dict)  # Whole words that are surely a run's own.
    written: list[tuple[str, str]] = field(default_factory=list)  # Each edit's run and new text.
    clipboard: dict[str, str] = field(default_factory=dict)
    changes: dict[str, list[str]] = field(default_factory=dict)  # Those of each run's last step.

    def __post_init__(self) -> None:
        made = self.api.call(self.api.url, REVIEWER, "/docs", {"title": "Case", "text": self.start})
        self.path, self.replicas = f"/docs/{made['id']}", [replica["url"] for replica in made["replicas"]]
        self.read(f"?after={made['version']}")

    def attempt(self, path: str, body: Json | None = None, by: str = REVIEWER, replica: int = 0) -> Json:
        return self.api.call(self.replicas[replica], AGENTS.get(by, by), self.path + path, body)

    def call(self, path: str, body: Json | None = None, by: str = REVIEWER, replica: int = 0) -> Json:
        reply = self.attempt(path, body, by, replica)
        if "error" in reply:
            raise Fault("the API", f"{path} with {body} was refused: {reply['error']['message']}")
        return reply

    def peek(self, query: str = "") -> View:
        reply = self.call(query)
        return View(reply["version"], reply["text"])

    def read(self, query: str = "") -> View:
        return self.stood(self.peek(query))

    def stood(self, view: View) -> View:
        self.versions.append(view.text)
        self.glimpses.append(view.text)
        return view

    def written_since(self, run: str) -> list[tuple[str, str]]:
        """What other runs have written since this one began."""
        first = next((i for i, (by, _) in enumerate(self.written) if by == run), 0)
        return [(by, new) for by, new in self.written[first:] if by != run]

    def act(self, step: Json, view: View) -> View:
        """Makes an edit on `view`, and returns what its author then sees, without others' work since."""
        run = writer(step) or step["ctrl_z"]
        if run not in self.runs:
            self.runs[run], self.owned[run] = self.call("/runs", {"label": run}, run)["run"], Counter()
            self.before_run[run] = view.text
        if "ctrl_z" in step:
            body = {
                "run": self.runs[run],
                "base": view.version,
                "first": self.changes[run][0],
                "last": self.changes[run][-1],
            }
            self.owned[run].clear()
            return self.read("?at=" + self.call("/edits/undo", body, run)["version"])
        self.changes[run] = []
        if "to" in step:
            return self.move(run, step, view)
        if run in AGENTS or step.get("how") in ("whole", "paste all"):
            return self.redraft(run, step, view)
        for pattern in listed(step[run]):
            view = self.type(run, locate(view.text, pattern, step.get("every", False)), step, view)
        return view

    def send(self, run: str, view: View, requests: list[list[Json]], wanted: str) -> View:
        version = view.version
        for edits in requests:
            reply = self.call("/edits", {"run": self.runs[run], "base": version, "edits": edits}, run)
            version = reply["version"]
            self.changes[run].append(reply["change"])
        view = self.read(f"?at={version}")
        if fold(view.text) != fold(wanted):
            raise Fault("the API", f"an edit by {run} should give {wanted!r}, and gave {view.text!r}")
        return view

    def splice(self, run: str, view: View, requests: list[list[Splice]]) -> View:
        text = view.text
        for splices in requests:
            self.glimpses.append(text := spliced(text, splices))
        edits = [[{"at": at, "delete": delete, "insert": insert} for at, delete, insert in each] for each in requests]
        return self.send(run, view, edits, text)

    def disown(self, text: str, at: int, delete: int) -> None:
        """Words that an edit touches may have changed hands."""
        touched = [word[0] for word in WORD.finditer(text) if word.start() <= at + delete and at <= word.end()]
        for own in self.owned.values():
            own -= words(" ".join(touched))

    def type(self, run: str, splices: list[Splice], step: Json, view: View) -> View:
        style = {"paste": SPLICE, "keys": SELECT if self.style == SPLICE else self.style}.get(
            step.get("how", ""), self.style
        )
        style = SPLICE if step.get("every") else style
        text = view.text
        for at, delete, new in splices:
            old = text[at : at + delete]
            self.disown(text, at, delete)
            text = spliced(text, [(at, delete, new)])
            whole = words(
                " ".join(word[0] for word in WORD.finditer(text) if at <= word.start() and word.end() <= at + len(new))
            )
            if style == SPLICE and new and self.clipboard.get(run) == new:
                del self.clipboard[run]
                continue
            if style == SPLICE and re.search(r"[.!?]\s|[。\n]", old.strip()):
                whole -= words(old)
            if not new:
                self.clipboard[run] = old
            self.owned[run] += whole
            self.written.append((run, new))
        if style == SPLICE:
            return self.splice(run, view, [splices])
        [(at, delete, new)] = splices
        keys = [(at + i, 0, key) for i, key in enumerate(new)]
        if style == BACKSPACE:
            keys = [(at + i, 1, "") for i in reversed(range(delete))] + keys
        else:
            keys[:1] = [(at, delete, new[:1])]
        return self.splice(run, view, [[key] for key in keys])

    def redraft(self, run: str, step: Json, view: View) -> View:
        """Quotes, a whole text, or a paste over everything: the author owns only what differs."""
        how, text, had = step.get("how"), view.text, words(view.text)
        for pattern in listed(step[run]):
            splices, old = locate(text, pattern, step.get("every", False)), text
            for at, delete, _ in splices:
                self.disown(old, at, delete)
            text = spliced(old, splices)
            if not how:
                [(at, delete, new)] = splices
                before, after = pattern[: pattern.index("[")], pattern[pattern.rindex("]") + 1 :]
                quote = {"find": before + old[at : at + delete] + after, "replace": before + new + after}
                view = self.send(run, view, [[quote]], text)
        if how == "whole":
            view = self.send(run, view, [[{"text": text}]], text)
        elif how == "paste all":
            view = self.splice(run, view, [[(0, len(view.text), text)]])
        self.owned[run] += words(text) - had
        self.written.append((run, " ".join(words(text) - had)))
        return view

    def move(self, run: str, step: Json, view: View) -> View:
        [(at, length, _)] = locate(view.text, f"[{step[run]}|]")
        [(to, _, _)] = locate(view.text, step["to"].replace("^", "[|]"))
        piece = view.text[at : at + length]
        cut_first = [(at, length, ""), (to if to <= at else to - length, 0, piece)]
        paste_first = [(to, 0, piece), (at + length if to <= at else at, length, "")]
        if step.get("how") == "request":
            return self.send(
                run, view, [[{"move": {"at": at, "len": length, "to": to}}]], spliced(view.text, cut_first)
            )
        if step.get("how") == "copy":
            self.owned[run] += words(piece)
            self.written.append((run, piece))
            return self.splice(run, view, [paste_first[:1]])
        requests = {
            SELECT: [[each] for each in cut_first],
            BACKSPACE: [[each] for each in paste_first],
            SPLICE: [cut_first],
        }
        return self.splice(run, view, requests[self.style])
