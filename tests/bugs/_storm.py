"""For the promise_* scripts: five peers under seeded faults, and clients that send each request until it has an answer.

`SEED` fixes the faults and the clients' dice, but not the timing. `ROUNDS` repeats the faults. No verdict depends on the clock.
"""

import os
import random
import resource
import shutil
import signal
import sys
import threading
import time
import traceback
from collections import Counter

from _cluster import ADMIN, CUT, cluster, cut, heal, settle
from _peers import call, give_up, until

SEED, ROUNDS = int(os.environ.get("SEED", "1")), int(os.environ.get("ROUNDS", "1"))
PATIENCE_S = 180
P = cluster(5)
CALM = threading.Event()
COUNTS, WRONG = Counter(), []


def hold(dice):
    time.sleep(dice.uniform(1, 2.5))


def kill(dice, count=1):
    victims = dice.sample(P, count)
    for p in victims:
        p.stop()
    hold(dice)
    for p in victims:
        p.start()


def kill_all(dice):
    kill(dice, len(P))


def pause(dice):
    p = dice.choice(P)
    p.process.send_signal(signal.SIGSTOP)
    hold(dice)
    p.process.send_signal(signal.SIGCONT)


def split(dice, count=2):
    some = dice.sample(P, count)
    cut(some, [p for p in P if p not in some])
    hold(dice)
    hold(dice)
    heal()


def cut_off(dice):
    split(dice, 1)


def empty_disk(dice):
    settle(P, PATIENCE_S)
    p = dice.choice(P)
    p.wipe()
    p.start()


def old_disk(dice):
    p = dice.choice(P)
    p.stop()
    shutil.copytree(p.dir, p.dir + ".old")
    p.start()
    settle(P, PATIENCE_S)
    hold(dice)
    p.wipe()
    os.rename(p.dir + ".old", p.dir)
    p.start()


def full_disk(dice):
    p = dice.choice(P)
    resource.prlimit(p.process.pid, resource.RLIMIT_FSIZE, (1, 1))
    hold(dice)
    p.stop()
    p.start()


FAULTS = [kill, kill_all, pause, split, split, cut_off, empty_disk, old_disk, full_disk]


def rivals(dice):
    """Two peers for requests that are to race: on the two sides of a cut, if one comes soon."""
    until(lambda: CUT or CALM.is_set(), dice.choice([0, 0, 3]))
    pairs = sorted(CUT.copy(), key=lambda pair: (pair[0].name, pair[1].name))
    return dice.choice([pair for pair in pairs if set(pair) <= set(P)] or [dice.sample(P, 2)])


class Broken(Exception):
    """A promise was broken."""


def expect(promise, holds, *evidence):
    COUNTS[promise] += 1
    if not holds:
        raise Broken(promise, *evidence)


class User:
    """Its `record` has what it sent and got back, for the report of a failure."""

    def __init__(self, tok, dice, record):
        self.tok, self.dice, self.record = tok, dice, record

    def ask(self, path, body=None, peer=None, keyed=True):
        """The first reply that is a refusal or is saved. After any other, the request goes to a peer by chance."""
        if body is not None:
            body = {**body, "wait_ms": 400}
            if keyed and not body.get("dry_run"):
                body.setdefault("key", f"{self.dice.getrandbits(64):x}")
        end = time.monotonic() + PATIENCE_S
        for attempt in range(1 << 30):
            to = peer if peer and not attempt else self.dice.choice(P)
            status, reply = call(to, self.tok, path, body, timeout=min(1 + attempt / 2, 20))
            self.record.append(f"{to.name} {path} {body} -> {status} {reply}")
            expect("F9", status != 500, reply)
            if status == 202 and path == "/sweeps" and any(doc["unsure"] for doc in reply["docs"]):
                call(to, self.tok, f"/sweeps/{reply['sweep']}/resume", {"unsure": "take", "wait_ms": 400}, timeout=20)
            if status not in (0, 202, 429, 503) and code(reply) != "missing_changes":
                return status, reply
            if time.monotonic() > end:
                raise Broken("Y6", f"no answer in {PATIENCE_S} s")
            time.sleep(0.05)

    def do(self, path, body=None, **more):
        status, reply = self.ask(path, body, **more)
        expect("a good request is served", status < 300, status, reply)
        return reply

    def see(self, path, version):
        return self.do(f"{path}?after={version}&wait_ms=400")

    def create(self, text, **more):
        made = self.do("/docs", {"title": "t", "text": text, "replicas": self.dice.choice([3, 5]), **more})
        return "/docs/" + made["id"], made["version"]


def same_version(replies):
    return len({reply["version"] for reply in replies}) == 1


def code(reply):
    return error.get("code") if isinstance(error := reply.get("error"), dict) else None


def together(*jobs):
    """Gives the jobs' results, or raises the first failure."""
    results = [None] * len(jobs)

    def work(index):
        try:
            results[index] = jobs[index]()
        except Exception as error:  # noqa: BLE001
            results[index] = error

    threads = [threading.Thread(target=work, args=(index,), daemon=True) for index in range(len(jobs))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    for result in results:
        if isinstance(result, Exception):
            raise result
    return results


def settled(path, field):
    """That field of a read, which must be the same on every peer once they are on one version."""
    admin = User(ADMIN, random.Random(0), [])
    doc = "/".join(path.split("/")[:3])
    for _ in range(100):
        before = [admin.do(doc + "?brief=true", peer=p) for p in P]
        values = [admin.do(path, peer=p).get(field) for p in P]
        if same_version([*before, *(admin.do(doc + "?brief=true", peer=p) for p in P)]):
            expect("C3", all(value == values[0] for value in values), path, values)
            return values[0]
        time.sleep(0.3)
    raise Broken("C2", "the peers stay on different versions", path)


def guarded(job, record):
    try:
        return job()
    except Broken as broken:
        WRONG.append((broken.args, record))
    except Exception:  # noqa: BLE001
        WRONG.append((("the script", traceback.format_exc()), record))


def play(stories, required, faults=FAULTS):
    """Each of `stories` is told over and over while the faults last. It may give a function that judges its end."""
    endings = []

    def tell(index, story):
        for turn in range(1 << 30):
            dice, record = random.Random(f"{SEED} {index} {turn}"), []
            endings.append((guarded(lambda: story(dice, record), record), record))
            if CALM.is_set():
                return
            time.sleep(0.2)

    tellers = [threading.Thread(target=tell, args=each, daemon=True) for each in enumerate(stories)]
    for teller in tellers:
        teller.start()
    dice = random.Random(SEED)
    for _ in range(ROUNDS):
        for fault in dice.sample(faults, len(faults)):
            time.sleep(dice.uniform(0.2, 1))
            fault(dice)
            if dead := [p.name for p in P if p.process.poll() is not None]:
                WRONG.append((("F9", "ended by itself", dead), []))
    CALM.set()
    for teller in tellers:
        teller.join()
    settle(P, PATIENCE_S)
    together(*(lambda i=i: [guarded(*each) for each in endings[i::4] if each[0]] for i in range(4)))
    report(required)


def report(required):
    for why, record in WRONG[:5]:
        print(*record[-int(os.environ.get("RECORD", "12")) :], sep="\n")
        print("BROKEN:", *map(repr, why), end="\n\n")
    print(f"seed {SEED}, checks: {dict(COUNTS)}, broken: {dict(Counter(why[0] for why, _ in WRONG))}")
    if not WRONG and (idle := [promise for promise in required if not COUNTS[promise]]):
        give_up(f"not exercised: {idle}")
    sys.exit(bool(WRONG))
