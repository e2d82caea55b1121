"""One round of the HTTP API's calls. It leaves the text as it found it."""

from typing import Any

from timing.clock import Clock
from timing.subject import CLAUSE, OVERWRITTEN, PHRASE, QUOTE, Subject


def patched(text: str, hunks: list[dict[str, Any]]) -> str:
    parts, done = [], 0
    for hunk in hunks:
        assert text.startswith(hunk["removed"], hunk["at"])
        parts += [text[done : hunk["at"]], hunk["inserted"]]
        done = hunk["at"] + len(hunk["removed"])
    return "".join(parts) + text[done:]


class Round:
    def __init__(self, subject: Subject, clock: Clock, turn: int) -> None:
        self.subject, self.clock, self.turn, self.http = subject, clock, turn, subject.http(f"Rosa {turn}")

    def call(self, name: str, path: str, body: dict[str, Any] | None = None, status: int = 200) -> Any:
        """The time ends with the reply's last byte, before Python parses it."""
        with self.clock.time("HTTP", name):
            reply = self.http.send(path, body)
        assert reply.status_code == status, reply.text
        return reply.json()

    def read(self) -> None:
        it, call = self.subject, self.call
        assert call("read", "")["text"] == it.text
        assert call("read at the first version", f"?at={it.first_version}")["text"] == it.first_text
        hunks = call("changes since the first version", f"changes?since={it.first_version}")["hunks"]
        assert patched(it.first_text, hunks) == it.text
        assert len(call("outline", "outline")["clauses"]) >= it.size.clauses // 2
        assert call("one clause", f"clauses/{CLAUSE}")["text"] == it.clause()
        assert [match["at"] for match in call("search", f"search?q={PHRASE}")["matches"]] == [it.text.index(PHRASE)]
        assert sum(stretch["len"] for stretch in call("authorship", "authorship")["stretches"]) == len(it.text)
        assert call("list runs", "runs")["runs"]
        assert call("one run", f"runs/{it.run}")["edits"] == it.edits
        assert len(call("redline", f"runs/{it.run}/passages")["passages"]) == it.edits
        assert call("list documents", "/v1/docs")["docs"]
        assert call("cluster status", "/v1/cluster")["peers"]
        assert call("me", "/v1/me")["author"] == f"Rosa {self.turn}"

    def write(self) -> None:
        it, call = self.subject, self.call
        run = call("open a run", "runs", {}, 201)["run"]

        def edit(name: str, edit: dict[str, Any], expected: str, base: str = "") -> None:
            base = base or self.http.call("?brief=true")["version"]
            change = call(name, "edits", {"run": run, "base": base, "edits": [edit]})["change"]
            it.expect(expected)
            call("undo one's own edit", "edits/undo", {"run": run, "first": change, "last": change})
            it.expect(it.text)

        edit("edit at the first version", {"at": 0, "insert": "\n"}, "\n" + it.text, it.first_version)
        edit("edit by offset", {"at": 0, "insert": "\n"}, "\n" + it.text)
        edit("edit by quote", {"find": QUOTE, "replace": "Nothing"}, it.text.replace(QUOTE, "Nothing"))
        edit("send a whole text", {"text": "Draft\n" + it.text}, "Draft\n" + it.text)
        wrong = {"edits": [{"find": "Marker3x never applied", "replace": ""}]}
        assert call("quote that fails", "edits", wrong, 409)["error"]["passages"]
        assert call("close a run", f"runs/{run}/close", {})["saved"]
        assert call("rename", "rename", {"title": f"Supply {self.turn}"})["saved"]
        assert call("share", "share", {"authors": None})["saved"]
        assert call("create", "/v1/docs", {"title": "Copy", "text": it.text}, 201)["saved"]

    def take_back(self) -> None:
        it, call = self.subject, self.call
        assert patched(it.text, call("preview", "reverts", {"run": it.run, "dry_run": True})["hunks"]) == it.reverted
        made = call("revert", "reverts", {"run": it.run})
        revert = f"reverts/{made['revert']}"
        assert made["changed"] and len(made["kept"]) >= OVERWRITTEN
        it.expect(it.reverted)
        assert call("report", revert)["kept"] == made["kept"]
        assert patched(it.text, call("effect", f"{revert}/effect")["hunks"]) == it.reverted
        assert call("list reverts", "reverts")["reverts"][0]["revert"] == made["revert"]
        place = call("unsettled places", "places")["places"][0]["id"]
        assert call("settle", f"places/{place}/settle", {"action": "leave"})["saved"]
        assert call("undo a revert", f"{revert}/undo", {})["state"] == "restored"
        it.expect(it.text)

        sweep = "/v1/sweeps/" + call("sweep", "/v1/sweeps", {"author": it.author})["sweep"]
        it.expect(it.reverted)
        assert call("read a sweep", sweep)["complete"] and call("resume a sweep", f"{sweep}/resume", {})["complete"]
        assert call("undo a sweep", f"{sweep}/undo", {})["complete"]
        it.expect(it.text)


def play(subject: Subject, clock: Clock, turn: int) -> None:
    calls = Round(subject, clock, turn)
    calls.read()
    calls.write()
    calls.take_back()
