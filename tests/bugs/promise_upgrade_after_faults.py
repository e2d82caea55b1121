"""O6: a cluster of the last release is killed under load, and started as this one. Every saved edit is there, every
version that a client was given reads as before, and its runs can be taken back and its reverts undone. Its backups restore too.
"""

# needs: last

import os
import random
import threading

from _cluster import ADA, ADMIN, init, kill, ready, safe, server, start
from _peers import LAST, TMP, call, end, need, new, ok, run, token, until

DICE = random.Random(int(os.environ.get("SEED", "1")))
P = [server(i) for i in (1, 2, 3)]
start(P, P, binary=LAST)
ready(*P)
TEXT = "".join(f"{n}. Part. The buyer pays fee{n} within term{n} days.\n" for n in range(1, 31))
DOCS = [new(P[0], ADA, TEXT)[0] for _ in range(4)]
PAST, SAVED, REVERTS = [], [], []


def work(doc, tok, word, dice):
    """Changes that word of each clause in a run of its own, and has some of the runs taken back."""
    for n in range(1, 31):
        peer = dice.choice(P)
        code, opened = call(peer, tok, doc + "/runs", {"label": "work"})
        if code != 201:
            continue
        edits = [{"find": f"{word}{n}", "replace": f"new{word}{n}"}]
        code, edit = call(peer, tok, doc + "/edits", {"run": opened["run"], "edits": edits})
        if code != 200:
            continue
        if (read := call(peer, tok, f"{doc}?at={edit['version']}"))[0] == 200:
            PAST.append((doc, edit["version"], read[1]["text"]))
        if dice.random() < 0.6:
            SAVED.append((doc, opened["run"], f"{word}{n}"))
        elif (revert := call(peer, ADA, doc + "/reverts", {"run": opened["run"], "include_unseen": True}))[0] == 200:
            REVERTS.append((doc, revert[1]["revert"], f"{word}{n}"))


authors = [(token("bot", "agent"), "fee"), (token("lee"), "term")]
jobs = [(doc, tok, word, random.Random(DICE.random())) for doc in DOCS for tok, word in authors]
writers = [threading.Thread(target=work, args=job) for job in jobs]
[writer.start() for writer in writers]
need(until(lambda: len(PAST) > 120, 120), "the old release takes no edits")
kill(*P)
[writer.join() for writer in writers]
backups = [f"{TMP}/{p['machine']}.backup" for p in P]
for p, backup in zip(P, backups, strict=True):
    need(run("backup", "--dir", p["dir"], backup, binary=LAST).returncode == 0, "no backup")


def wrongs(peers, ada, ops):
    start(peers, peers)
    ready(*peers)
    safe(peers[0], 3, ops)
    words = lambda reply, doc: ok(DICE.choice(peers), ada, f"{doc}?after={reply['version']}")["text"].split()
    for doc, version, text in PAST:
        if ok(DICE.choice(peers), ada, f"{doc}?at={version}")["text"] != text:
            yield f"{version} reads differently"
    for doc, name, word in SAVED:
        if f"new{word}" not in ok(DICE.choice(peers), ada, doc)["text"].split():
            yield f"new{word} is lost"
        now = words(ok(DICE.choice(peers), ada, doc + "/reverts", {"run": name, "include_unseen": True}), doc)
        if now.count(word) != 1 or f"new{word}" in now:
            yield f"{word} is not restored"
    for doc, name, word in REVERTS:
        if word not in ok(DICE.choice(peers), ada, doc)["text"].split():
            yield f"the revert of {word} is lost"
        now = words(ok(DICE.choice(peers), ada, f"{doc}/reverts/{name}/undo", {}), doc)
        if now.count(f"new{word}") != 1 or word in now:
            yield f"the revert of {word} is not undone"


found = [*wrongs(P, ADA, ADMIN)]
key = init("new-key")
Q = [server(i, key=key) for i in (4, 5, 6)]
need(run("restore", "--dir", Q[0]["dir"], *backups).returncode == 0, "the backups are refused")
found += wrongs(Q, token("ada", key=key), token("ops", "admin", key=key))
print(f"{len(PAST)} versions, {len(SAVED)} runs, {len(REVERTS)} reverts")
end("; ".join(found[:10]))
