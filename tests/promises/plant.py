"""Shows that the judge bites: plants one wrong answer at a time in a record, and requires a new failure of the right promise.

`python3 plant.py FOLDER [ID...]`, where FOLDER is the `--out` of a run. Each plant is judged afresh, so a short run is best.
"""

import multiprocessing
import sys

sys.dont_write_bytecode = True
from collections.abc import Callable

from judge import NEVER, WORD, Judge, load, machine, ok
from wire import Json

Plant = Callable[[Judge], None]
PLANTS: list[tuple[str, Plant]] = []


def plant(promise: str) -> Callable[[Plant], Plant]:
    def register(f: Plant) -> Plant:
        PLANTS.append((promise, f))
        return f

    return register


def rewrite(j: Judge, call: Json, change: Callable[[str], str]) -> None:
    """Changes the text in one reply, which then has a version of its own."""
    call["reply"] = {**call["reply"], "text": change(j.text(call["reply"])), "version": f"planted{id(call)}"}


def settle(j: Judge, doc: str, change: Callable[[str], str]) -> None:
    """Changes the final text alike on every replica."""
    for c in j.tagged["final"]:
        if c["doc"] == doc and not c["part"] and ok(c):
            c["reply"] = {**c["reply"], "text": change(j.text(c["reply"]))}


def without(w: str) -> Callable[[str], str]:
    return lambda text: text.replace(" " + w, "")


def with_word(w: str, clause: object) -> Callable[[str], str]:
    return lambda text: text.replace(f"\n{clause}. Part.", f"\n{clause}. Part. {w}")


def plain(j: Judge) -> list[Json]:
    return [
        op
        for op in j.ops.values()
        if op["ins"]
        and not op["resent"]
        and not op["laptop"]
        and op["ins"][0] not in j.deleters
        and op["form"] == "splice"
    ]


def lose(j: Judge, op: Json) -> None:
    settle(j, op["doc"], without(op["ins"][0]))


def show(j: Judge, op: Json, kind: str = "ins") -> None:
    settle(j, op["doc"], with_word(op[kind][0], op["places"][0]["clause"]))


def calm(j: Judge) -> list[Json]:
    return [
        c
        for c in j.tagged["read"]
        if ok(c) and c["doc"] in j.last and c["peer"] != "lap" and c["t0"] > j.of["idle"][0]["t"] + 7
    ]


def find(j: Judge, tag: str, test: Callable[[Json], object] = ok) -> Json:
    call: Json = next(c for c in j.tagged[tag] if test(c))
    return call


def taken(j: Judge, promise: str | None, back: bool, kind: str = "ins") -> Json:
    return next(
        op
        for op in j.ops.values()
        if op[kind]
        and op["done"]
        and not op["met"]
        and not op["laptop"]
        and not op["twin"]
        and len(op["sels"]) == 1
        and op["sels"][0]["promise"] == promise
        and (promise == "R6" or op["sels"][0]["how"] != "clause")
        and op["stands"] is (not back)
        and j.deleters.get(op[kind][0], []) == [op] * (kind == "dels")
        and (kind == "ins" or op["dels"][0] not in j.writer)
    )


def stale(j: Judge, reads: list[Json], before: Callable[[Json], float]) -> None:
    """Takes from a read a word that was saved before some time."""
    c, w = next(
        (c, w)
        for c in reads
        for w in j.lasting.get(c["doc"], [])
        if j.due[w][0] < before(c) and w in j.text(c["reply"])
    )
    rewrite(j, c, without(w))


@plant("-")
def nothing_planted(j: Judge) -> None:
    pass


@plant("S1")
def saved_while_cut_off(j: Judge) -> None:
    op = next(
        op
        for op in j.ops.values()
        if len(op["tries"]) == 1
        and op["tries"][0]["status"] == 202
        and j.alone(machine(op["tries"][0]["peer"]), op["sent"], op["tries"][0]["t1"])
    )
    op["tries"][0]["reply"]["saved"] = True


@plant("S2")
def saved_edit_lost(j: Judge) -> None:
    lose(j, next(op for op in plain(j) if op["saved"] < NEVER and not op["sels"]))


@plant("S2")
def saved_deletion_lost(j: Judge) -> None:
    show(
        j,
        next(
            op
            for op in j.ops.values()
            if op["dels"]
            and op["saved"] < NEVER
            and not op["sels"]
            and not op["laptop"]
            and op["dels"][0] not in j.writer
            and j.deleters[op["dels"][0]] == [op]
        ),
        "dels",
    )


@plant("S3")
def accepted_edit_lost(j: Judge) -> None:
    lose(j, next(op for op in plain(j) if op["done"] and op["saved"] == NEVER and not op["sels"]))


@plant("S4")
def refused_edit_shows(j: Judge) -> None:
    show(j, next(op for op in j.ops.values() if op["done"] is False and op["ins"] and op["tries"] and not op["laptop"]))


@plant("S4")
def invented_word(j: Judge) -> None:
    rewrite(j, calm(j)[0], with_word("qqqqqqqx", 1))


@plant("S5")
def read_after_lacks_the_edit(j: Judge) -> None:
    ops = {op["op"]: op for op in plain(j) if not op["sels"]}
    c = find(j, "read", lambda c: ok(c) and c.get("shows") in ops and c["peer"] != "lap")
    rewrite(j, c, without(ops[c["shows"]]["ins"][0]))


@plant("S6")
def saved_reverts_not_listed(j: Judge) -> None:
    for c in j.tagged["final"]:
        if c["part"].startswith("/reverts?") and ok(c):
            c["reply"]["reverts"] = c["reply"]["reverts"][1:]


@plant("C1")
def one_version_with_two_texts(j: Judge) -> None:
    c = find(j, "past")
    c["reply"] = {**c["reply"], "text": j.text(c["reply"]).replace(" ", "  ", 1)}


@plant("C2")
def behind_after_a_heal(j: Judge) -> None:
    stale(j, calm(j), lambda c: j.of["idle"][0]["t"])


@plant("C3")
def authorship_differs(j: Judge) -> None:
    find(j, "final", lambda c: ok(c) and c["part"] == "/authorship" and c is last(j, c))["reply"]["stretches"].pop()


@plant("C4")
def two_words_swap(j: Judge) -> None:
    a, b = WORD.findall(j.text(calm(j)[0]["reply"]))[:2]
    rewrite(j, calm(j)[0], lambda text: text.replace(a, "@").replace(b, a).replace("@", b))


@plant("C4")
def torn_word(j: Judge) -> None:
    rewrite(j, calm(j)[0], lambda text: text.replace(w := WORD.findall(text)[0], w[:3] + " " + w[3:]))


@plant("R1")
def reverted_word_stays(j: Judge) -> None:
    show(j, taken(j, None, True))


@plant("R2")
def original_stays_away(j: Judge) -> None:
    op = taken(j, None, True, "dels")
    settle(j, op["doc"], without(op["dels"][0]))


@plant("R3")
def bystander_word_goes(j: Judge) -> None:
    settle(j, j.main[9], without(next(w for w in j.words[j.main[9]] if w not in j.deleters)))


@plant("R4")
def reports_differ(j: Judge) -> None:
    find(
        j,
        "final",
        lambda c: ok(c) and c["reply"].get("kept") and c is last(j, c) and len(j.final[c["doc"]][c["part"]]) > 1,
    )["reply"]["kept"].pop()


@plant("R5")
def half_a_revert(j: Judge) -> None:
    c, chain = next(
        (c, chain)
        for c in j.tagged["read"]
        if ok(c)
        for chain in j.chains[c["doc"]].values()
        if len(chain) > 1 and chain[-1] in j.text(c["reply"])
    )
    rewrite(j, c, without(chain[0]))


@plant("R6")
def part_of_a_clause_stays(j: Judge) -> None:
    show(j, taken(j, "R6", True))


@plant("R7")
def phrase_does_not_return(j: Judge) -> None:
    p = next(
        p
        for p in j.of["phrase"]
        if p["views"] and len(p["views"][-1]["gone"]) == len(p["ops"]) and p["doc"] not in j.failed["R7"]
    )
    p["views"][-1]["text"] = p["views"][-1]["text"].replace("shall ", "shall  ")


@plant("R8")
def formed_word(j: Judge) -> None:
    view = next(p for p in j.of["phrase"] if p["views"] and p["doc"] not in j.failed["R8"])["views"][0]
    view["text"] = view["text"].replace("shall ", "shall 30")


@plant("R10")
def preview_lies(j: Judge) -> None:
    next(v for p in j.of["phrase"] for v in p["views"] if v["preview"])["preview"].pop()


@plant("R11")
def keystrokes_stall(j: Judge) -> None:
    j.of["noise"][:] = [dict(n, lost=0) for n in j.of["noise"]]
    for t in (j.began + 1, j.began + 3):
        j.of["call"] += [
            {**j.tagged[tag][0], "t0": t, "t1": t + 1, "what": "planted call"} for tag in ("huge", "keystroke")
        ]


@plant("U1")
def two_reverts_cancel_out(j: Judge) -> None:
    show(j, taken(j, "U1", True))


@plant("U2")
def undo_misses_a_word(j: Judge) -> None:
    lose(j, taken(j, "U2", False))


@plant("U3")
def race_ends_in_part(j: Judge) -> None:
    def clean(s: Json) -> list[Json]:
        return [
            op
            for op in map(j.ops.__getitem__, s["ops"])
            if op["done"] and not op["met"] and len(op["sels"]) == 1 and op["ins"] and op["ins"][0] not in j.deleters
        ]

    op = next(
        clean(s)[0]
        for s in j.sels
        if s["promise"] == "U3" and s["how"] != "clause" and s["names"] and len(clean(s)) > 1
    )
    (lose if op["ins"][0] in j.last[op["doc"]] else show)(j, op)


@plant("U4")
def sweep_not_restored(j: Judge) -> None:
    lose(j, taken(j, "U4", False))


@plant("T1")
def keyed_edit_twice(j: Judge) -> None:
    show(
        j,
        next(
            op
            for op in j.ops.values()
            if op["resent"]
            and op["keyed"]
            and op["ins"]
            and op["ins"][0] in j.last[op["doc"]]
            and op["op"] not in j.failed["T1"]
        ),
    )


@plant("T2")
def second_receipt(j: Judge) -> None:
    op = next(
        op
        for op in j.ops.values()
        if op["keyed"] and op["run"] and op["form"] == "splice" and sum(map(ok, op["tries"])) > 1
    )
    next(filter(ok, op["tries"]))["reply"]["change"] = "another"


@plant("T3")
def resend_makes_another_change(j: Judge) -> None:
    op = next(op for op in j.ops.values() if op["form"] == "merge" and sum(map(ok, op["tries"])) > 1)
    next(filter(ok, op["tries"]))["reply"]["change"] = "another"


@plant("M1")
def moved_line_doubled(j: Judge) -> None:
    m = next(m for m in j.of["move"] if m["how"] == "cut")
    m["moved"] += m["lines"][0]


@plant("M2")
def line_cut_twice_is_lost(j: Judge) -> None:
    m = next(m for m in j.of["move"] if m["how"].startswith("both") and m["doc"] not in j.failed["M2"])
    m["moved"] = m["moved"].split("\n", 1)[1]


@plant("Y1")
def safe_with_a_server_away(j: Judge) -> None:
    away = [f for f in j.faults if f["kind"] in ("kill", "past_grace", "isolate") and f["machines"] != ["m5"]]
    for c in j.tagged["status"]:
        if ok(c) and any(f["on"] < c["t0"] and c["t1"] < f["off"] for f in away):
            c["reply"]["safe"] = True


@plant("Y1")
def home_lacks_what_was_safe(j: Judge) -> None:
    rewrite(j, find(j, "alone"), lambda text: text[1:])


@plant("Y2")
def in_touch_but_behind(j: Judge) -> None:
    stale(
        j,
        [c for c in j.tagged["read"] if ok(c) and all(r["in_touch"] for r in c["reply"]["replicas"])],
        lambda c: c["t0"] - 2.1,
    )


@plant("Y3")
def whole_list_lacks_one(j: Judge) -> None:
    find(j, "list", lambda c: ok(c) and c["path"].endswith("main"))["reply"]["docs"].pop()


@plant("Y4")
def complete_sweep_leaves_a_word(j: Judge) -> None:
    show(j, taken(j, "Y4", True))


@plant("Y5")
def saved_document_denied(j: Judge) -> None:
    calm(j)[0].update(status=404, reply={})


@plant("Y6")
def never_safe_again(j: Judge) -> None:
    j.of["wait"].append({"e": "wait", "what": "safe", "t0": j.began, "t1": j.ended, "done": False})


@plant("F1")
def no_service_without_one_machine(j: Judge) -> None:
    for p in j.of["probe"]:
        p.update(saved=None, t1=p["t0"] + 9)


@plant("F4")
def answers_from_an_old_disk(j: Judge) -> None:
    back = [c for c in j.tagged["read"] if ok(c) and (f := j.returning(c)) and f["kind"] not in ("damage", "deleted")]
    stale(j, back, lambda c: (j.returning(c) or {})["off"] - 1.1)


@plant("F9")
def a_peer_dies(j: Judge) -> None:
    j.of["exit"].append({"e": "exit", "peer": "m1", "t": j.began, "code": -6})


@plant("A2")
def removed_guest_reads_on(j: Judge) -> None:
    c = find(j, "read", lambda c: c["status"] == 403 and c["who"].endswith("guest"))
    secret = next(r["secret"] for r in j.of["removal"] if r["doc"] == c["doc"])
    c.update(status=200, reply={"text": secret, "version": "planted", "replicas": []})


@plant("A4")
def revoked_token_works(j: Judge) -> None:
    for c in j.tagged["revoked"]:
        c["status"] = 200


@plant("L1")
def offline_edit_lost(j: Judge) -> None:
    lose(
        j,
        next(
            op
            for op in j.ops.values()
            if op["laptop"]
            and op["saved"] == NEVER
            and op["ins"]
            and op["ins"][0] in j.last[op["doc"]]
            and not op["sels"]
        ),
    )


@plant("L2")
def removed_laptop_reads_on(j: Judge) -> None:
    r, c = next(
        (r, c)
        for r in j.of["removal"]
        for c in j.tagged["read"]
        if c["doc"] == r["doc"] and c["peer"] == "lap" and ok(c) and c["t0"] > r["t"]
    )
    rewrite(j, c, lambda text: text + r["secret"])


@plant("O1")
def a_replica_short(j: Judge) -> None:
    find(j, "final", lambda c: ok(c) and not c["part"] and c is last(j, c))["reply"]["replicas"].pop(0)


@plant("O3")
def backup_lacks_a_word(j: Judge) -> None:
    reads = [c for c in j.tagged["restored_busy"] if ok(c) and not c["part"] and c is last(j, c)]
    stale(j, reads, lambda c: j.of["backup"][0]["t"])


def last(j: Judge, c: Json) -> Json:
    return next(
        x for x in reversed(j.tagged[c["tag"]]) if (x["doc"], x["peer"], x["part"]) == (c["doc"], c["peer"], c["part"])
    )


def attempt(i: int) -> str:
    """Runs in a process of its own, so the good record stays as it is."""
    promise, do = PLANTS[i]

    def count(j: Judge) -> int:
        return sum(len(failures) for p, failures in j.failed.items() if promise in (p, "-"))

    before = count(GOOD)
    try:
        do(GOOD)
    except StopIteration:
        return "the record has no such case"
    more = count(Judge([e for events in GOOD.of.values() for e in events])) > before
    if promise == "-":
        return "MISSED: it alarms by itself" if more else "no alarm"
    return "caught" if more else "MISSED"


if __name__ == "__main__":
    GOOD = Judge(load(sys.argv[1]))
    chosen = [i for i, (promise, _) in enumerate(PLANTS) if promise in sys.argv[2:] or not sys.argv[2:]]
    with multiprocessing.get_context("fork").Pool(3, maxtasksperchild=1) as pool:
        results = []
        for i, result in zip(chosen, pool.imap(attempt, chosen), strict=False):
            print(f"{PLANTS[i][0]:4} {PLANTS[i][1].__name__.replace('_', ' '):34} {result}", flush=True)
            results.append(result)
    missed = sum(r.startswith("MISSED") for r in results)
    print(f"{results.count('caught')} caught, {missed} missed")
    sys.exit(missed > 0)
