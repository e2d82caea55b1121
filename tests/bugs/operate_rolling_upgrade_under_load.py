"""A cluster of the last release is upgraded a machine at a time under load, and a text changes or a saved write is lost or doubled.

Each clerk has a text or Word document of their own, and knows what it must say after every edit, revert, undo, restore,
sweep, comment and Word reply. Others race in shared documents, where one version must have one text on both releases.
SEED and STEPS set the choices, and the steps that each makes in each of the four stages.
"""
# needs: time, last

import base64
import collections
import io
import os
import random
import re
import threading
import time
import traceback
import zipfile

from _cluster import ADA, ADMIN, ready, safe, servers, start, terminate, text_or_error
from _peers import LAST, call, end, need, ok, run, token, until
from _upgrade import packed, word_file

SEED, STEPS = int(os.environ.get("SEED", "1")), int(os.environ.get("STEPS", "12"))
LINES = [f"{n}. Fee {n}. The buyer shall not pay more than sum{n}x0 within {n}5 days of notice." for n in range(1, 7)]
P = servers(binary=LAST)
wrong, seen, done, over = [], {}, collections.Counter(), threading.Event()


def create(is_word):
    content = (
        {"docx": word_file("".join(f"<w:p><w:r><w:t>{line}</w:t></w:r></w:p>" for line in LINES))}
        if is_word
        else {"text": "\n\n".join(LINES) + "\n"}
    )
    made = ok(P[0], ADA, "/docs", {"title": "t", **content})
    return "/docs/" + made["id"], made["version"]


class Worker(threading.Thread):
    def __init__(self, name, doc, version):
        super().__init__(name=name, daemon=True)
        self.doc, self.version, self.steps, self.dice = doc, version, 0, random.Random(f"{SEED}{name}")
        self.person, self.agent = token(name), token(name + "-bot", "agent")

    def run(self):
        try:
            while not over.wait(0.02):
                self.step()
                self.steps += 1
        except AssertionError as error:
            wrong.append(f"{self.name}: {error}")
        except Exception:  # noqa: BLE001
            wrong.append(traceback.format_exc())

    def ask(self, path, body=None, tok=None):
        """As a client does: one key, on any peer, until the answer is sure."""
        body, limit = body if body is None else {**body, "key": os.urandom(8).hex()}, time.time() + 30
        query = f"?after={self.version}" if path.startswith("/docs") else ""
        while True:
            status, reply = call(self.dice.choice(P), tok or self.person, path + query, body, timeout=20)
            if status not in (0, 202, 429) and status < 500:
                return status, reply
            assert time.time() < limit, f"no sure answer to {path}: {status} {reply}"
            time.sleep(0.02)

    def must(self, path, body=None, tok=None):
        status, reply = self.ask(path, body, tok)
        assert status < 300, f"{path} {str(body)[:200]} got {status} {reply}"
        return reply

    def read(self):
        reply = self.must(self.doc)
        self.version = reply["version"]
        first = seen.setdefault((self.doc, self.version), reply["text"])
        assert first == reply["text"], f"one version reads {first!r} and {reply['text']!r}"
        return first


class Clerk(Worker):
    def __init__(self, *args):
        super().__init__(*args)
        self.text, self.comments = self.read(), []
        self.past = [(self.version, self.text)]

    def write(self, what, route, body, expected, tok=None):
        reply = self.must(self.doc + route, body, tok)
        self.version = reply.get("after", reply["version"])
        self.expect(what, expected)
        return reply

    def expect(self, what, expected):
        self.text = self.read()
        assert self.text == expected, f"after {what} the text is {self.text!r}, not {expected!r}"
        self.past.append((self.version, expected))
        done[what] += 1

    def step(self):
        before, old = self.text, self.dice.choice(re.findall(r"sum\w+", self.text))
        fresh = f"{old[:5]}{self.steps + 1}"
        after, edit = before.replace(old + " ", fresh + " "), {"edits": [{"find": old, "replace": fresh}]}
        kind = ("edit", "revert", "comment", "reply", "restore", "sweep")[self.steps % 6]
        if kind == "edit":
            self.write(kind, "/edits", edit, after)
        elif kind == "revert":
            change = self.write("edit", "/edits", edit, after)["change"]
            revert = self.write(kind, "/reverts", {"first": change, "last": change}, before, ADA)["revert"]
            self.write("undo", f"/reverts/{revert}/undo", {}, after, ADA)
        elif kind == "comment":
            self.comments.append(fresh)
            self.write(kind, "/comments", {"find": old, "text": fresh}, before)
        elif kind == "reply":
            sent = self.write("export", "/exports", {"to": "Acme"}, before)["docx"]
            file = zipfile.ZipFile(io.BytesIO(base64.b64decode(sent)))
            theirs = packed({it: file.read(it).replace(old.encode(), fresh.encode()) for it in file.namelist()})
            self.write(kind, "/imports", {"docx": theirs, "from": "Acme"}, after)
        elif kind == "restore":
            version, then = self.dice.choice(self.past)
            self.write(kind, "/edits", {"edits": [{"restore": version}], "base": self.version}, then)
        else:
            author = f"{self.name}-bot{self.steps}"
            self.write("edit", "/edits", edit, after, token(author, "agent"))
            self.must("/sweeps", {"author": author})
            until(lambda: self.read() == before, 5)
            self.expect(kind, before)


class Racer(Worker):
    """Its requests may be refused, since others have got there first."""

    restores = 0

    def step(self):
        now, dice, doc = self.read(), self.dice, self.doc
        kind = dice.choice(["edit"] * 6 + ["move", "revert", "revert", "undo"] + ["restore"] * (self.restores > 0))
        words = list(re.finditer(r"\w+\W?|$", now))
        if kind == "edit":
            word, insert = dice.choice(words), dice.choice(["", "not ", "s", "45 ", "net sum ", ".\n", "-"])
            edit = {"at": word.start(), "delete": dice.choice([0, len(word[0])]), "insert": insert}
            call = doc + "/edits", {"edits": [edit], "base": self.version}, dice.choice([self.person, self.agent])
        elif kind == "move":
            one, other = dice.sample("123456", 2)
            call = doc + "/edits", {"edits": [{"move": {"clause": one}, "before": {"clause": other}}]}
        elif kind == "revert":
            runs = self.must(doc + "/runs")["runs"][:-1]
            call = runs and (doc + "/reverts", {"run": dice.choice(runs[:6])["run"], "include_unseen": True})
        elif kind == "undo":
            steps = self.must(doc + "/reverts")["reverts"]
            call = steps and (f"{doc}/reverts/{dice.choice(steps[:4])['revert']}/undo", {})
        else:
            self.restores -= 1
            version = dice.choice([version for of, version in list(seen) if of == doc])
            call = doc + "/edits", {"edits": [{"restore": version}], "base": self.version}
        done["racing " + kind] += bool(call) and self.ask(*call)[0] < 300


def work():
    # Many restores in one document make undos slow, as review_restores_stall_places.py shows.
    for it in workers:
        it.restores = STEPS // 6
    goals = [it.steps + STEPS for it in workers]
    need(
        until(lambda: wrong or all(it.steps >= goal for it, goal in zip(workers, goals, strict=True)), 120),
        "the load stalls",
    )


def reread(peer):
    for (doc, version), then in list(seen.items()):
        if (now := text_or_error(peer, doc, query=f"?at={version}&after={version}")) != then:
            wrong.append(f"{peer['machine']} reads {doc} at {version} as {now!r}, and it was {then!r}")
            return


clerks, shared = [Clerk(f"clerk{n}", *create(n % 2)) for n in range(4)], [create(False), create(True)]
workers = clerks + [Racer(f"racer{n}", *shared[n % 2]) for n in range(4)]
[it.start() for it in workers]
work()
for peer in P:
    reread(peer)
    terminate(peer)
    start([peer], P)
    ready(peer)
    safe(peer, 3)
    work()
over.set()
[it.join() for it in workers]
safe(P[0], 3)
for doc in {it.doc for it in workers}:
    for route, field in ("", "text"), ("/runs", "runs"), ("/reverts", "reverts"), ("/comments", "comments"):
        if not until(lambda: len({str(ok(peer, ADMIN, doc + route)[field]) for peer in P}) == 1, 10):
            wrong.append(f"the peers differ in the {field} of {doc}")
for peer in P:
    reread(peer)
    for it in clerks:
        comments = sorted(thread["text"] for thread in ok(peer, ADMIN, it.doc + "/comments")["comments"])
        if (text_or_error(peer, it.doc), comments) != (it.text, sorted(it.comments)):
            wrong.append(f"{peer['machine']} has another text or other comments than {it.name} saved")
    if (verified := run("verify", "--dir", peer["dir"])).returncode:
        wrong.append(f"verify fails on {peer['machine']}: {verified.stdout}{verified.stderr}")
print(len(seen), "versions;", dict(done))
end("\n".join(wrong))
