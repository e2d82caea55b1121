"""One round of the live socket's messages. It leaves the text as it found it."""

import json
from collections import deque
from typing import Any

from websockets.sync.client import connect

from timing.clock import Clock
from timing.subject import Http, Subject


class Socket:
    """A connection, with the patches that it has been sent."""

    def __init__(self, http: Http, **hello: Any) -> None:
        url = f"ws{http.url.removeprefix('http')}/v1/docs/{http.doc}/live"
        self.socket = connect(url, max_size=None, legacy=True)
        self.unread: deque[str] = deque()
        self.welcome = self.ask({"hello": {"token": http.token, **hello}}, "welcome")
        self.version, self.patches, self.own = self.welcome["version"], self.welcome["patches"], ""

    def ask(self, message: dict[str, Any], answer: str) -> Any:
        self.socket.send(json.dumps(message))
        return self.until(answer)

    def until(self, wanted: str) -> Any:
        while True:
            if not self.unread:
                self.unread.extend(str(self.socket.recv(timeout=60)).splitlines())
            ((kind, body),) = json.loads(self.unread.popleft()).items()
            assert kind != "error", body
            if kind == "change":
                self.version, self.own = body["version"], body.get("id", self.own)
                self.patches += body["patches"]
            if kind == wanted:
                return body

    def mirror(self, text: str) -> str:
        """What the patches since the last call make of a text. A gap at the last patch keeps this linear."""
        before, after = list[str](), list(reversed(text))
        for patch in self.patches:
            while len(before) < patch["at"]:
                before.append(after.pop())
            while len(before) > patch["at"]:
                after.append(before.pop())
            del after[len(after) - patch.get("delete", 0) :]
            before += patch.get("insert", "")
        self.patches = []
        return "".join(before + after[::-1])


def play(it: Subject, clock: Clock, turn: int) -> None:
    http = it.http(f"Ada {turn}")
    with clock.time("WebSocket", "connect"):
        live = Socket(http)
    assert live.welcome["text"] == it.text
    with clock.time("WebSocket", "connect with the first version as `since`"):
        other = Socket(http, since=it.first_version)
    assert (other.welcome["text"] or other.mirror(it.first_text)) == it.text
    with clock.time("WebSocket", "ping"):
        live.ask({"ping": {}}, "pong")
    with clock.time("WebSocket", "cursor, until another client has it"):
        live.socket.send(json.dumps({"cursor": {"anchor": 1, "head": 1}}))
        other.until("presence")
    other.socket.close()
    with clock.time("WebSocket", "open a run"):
        live.ask({"open": {"n": 1}}, "saved")

    for n, name, base in [(2, "keystroke at the first version", it.first_version), (4, "keystroke", "")]:
        with clock.time("WebSocket", name):
            live.ask({"edit": {"n": n, "base": base or live.version, "splices": [{"at": 0, "insert": "x"}]}}, "saved")
        assert live.mirror(it.text) == "x" + it.text
        with clock.time("WebSocket", "Ctrl-Z"):
            live.ask({"undo": {"n": n + 1, "base": live.version, "first": live.own, "last": live.own}}, "saved")
        assert live.mirror("x" + it.text) == it.text

    with clock.time("WebSocket", "see a revert made over HTTP"):
        revert = http.call("reverts", {"run": it.run})["revert"]
        live.until("revert")
    assert live.mirror(it.text) == it.reverted
    http.call(f"reverts/{revert}/undo", {})
    live.socket.close()
