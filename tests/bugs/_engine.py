"""One document on a small cluster, for the engine_*.py scripts. A race is an edit that names an old `base`."""

import threading
import time

from _peers import call, need, new, ok, token, up

PEERS, TOKENS = [], {}


def tok(who):
    if who not in TOKENS:
        TOKENS[who] = token(who, "agent" if who.startswith("agent") else "person")
    return TOKENS[who]


class Doc:
    def __init__(self, text):
        if not PEERS:
            PEERS.extend(up())
        self.peer = PEERS[0]
        self.path, self.first = new(self.peer, tok("importer"), text)

    def get(self, path=""):
        return ok(self.peer, tok("reviewer"), self.path + path)

    def post(self, who, path, body):
        return ok(self.peer, tok(who), self.path + path, body)

    def text(self):
        return self.get()["text"]

    def version(self):
        return self.get()["version"]

    def open(self, who):
        return self.post(who, "/runs", {"label": "work"})["run"]

    def edit(self, who, at, delete, insert, **more):
        more.setdefault("base", self.version())
        return self.post(who, "/edits", {"edits": [{"at": at, "delete": delete, "insert": insert}], **more})

    def swap(self, who, old, insert, before="", **more):
        """Replaces `old`, which follows `before`, in the text at `base` or else the present one."""
        text = self.get("?at=" + more["base"])["text"] if "base" in more else self.text()
        need(before + old in text, f"{before + old!r} is not in {text!r}")
        return self.edit(who, text.index(before + old) + len(before), len(old), insert, **more)

    def keys(self, who, at, text):
        for n, key in enumerate(text):
            last = self.edit(who, at + n, 0, key)
        return last

    def revert(self, **body):
        return self.post("reviewer", "/reverts", body)

    def undo(self, revert):
        return self.post("reviewer", f"/reverts/{revert['revert']}/undo", {})

    def marks(self):
        return len(self.get("/places")["spots"])


def differs(name, got, want):
    print(f"{name}\n  got  {got!r}" + ("" if got == want else f"\n  want {want!r}"))
    return got != want


def longest_stall(peer, work):
    """Runs `work`, and gives the longest that a peer left a health call unanswered meanwhile."""
    waits, done = [0.0], threading.Event()

    def watch():
        while not done.wait(0.02):
            began = time.monotonic()
            call(peer, "", "/health", timeout=300)
            waits.append(time.monotonic() - began)

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        result = work()
    finally:
        done.set()
        watcher.join()
    return max(waits), result
