"""The verdicts on the stories of matters.py. `j` is judge.py's Judge."""

# Its closures are all called within the turn of the loop that makes them.
# ruff: noqa: B023

import json
from collections import defaultdict
from typing import TYPE_CHECKING, Any

import matters
import wordfile
from wire import Json, code

if TYPE_CHECKING:
    from judge import Judge

# What a retry's receipt must repeat
FIELDS = ("id", "change", "comment", "at", "revert", "after", "base", "since")
SAME_VERSION = (
    "comment",
    "reply",
    "resolve",
    "share_comment",
    "delete_comment",
    "accept",
    "name",
    "send",
    "return",
    "rename",
)


def ok(c: Json) -> bool:
    return bool(200 <= c["status"] < 300)


def difference(got: Any, want: Any) -> str:
    if isinstance(got, str) and isinstance(want, str) and "\n" in want:
        a, b = got.splitlines(), want.splitlines()
        got, want = [x for x in a if x not in b], [x for x in b if x not in a]
    elif isinstance(got, dict) and isinstance(want, dict):
        got, want = ({k: v for k, v in a.items() if b.get(k) != v} for a, b in ((got, want), (want, got)))
    return f"got {got}, not {want}"


def claims(j: "Judge") -> None:
    for e in j.of["claim"]:
        if e["raced"] and not j.alone("lap", *e["raced"]):
            j.notes["pairs of decisions that may not have raced"] += 1
            continue
        j.notes["pairs of decisions that surely raced"] += bool(e["raced"])
        for p in e["promises"].split():
            j.check(
                p,
                e["got"] == e["want"],
                lambda: f"{e['doc']} at {j.at(e['t'])}, {e['what']}: {difference(e['got'], e['want'])}",
            )
    j.notes["stories of reviewing that ended"] = len(j.of["due"])
    for e in j.of["gave_up"]:
        j.notes[f"stories given up ({e['why']})"] += 1


def keys(j: "Judge") -> None:
    tries = defaultdict(list)
    for c in j.tagged["keyed"]:
        tries[c["body"]["key"]].append(c)
    for calls in tries.values():
        what, first = calls[0]["what"], calls[0]
        if j.alone(m := first["peer"].rstrip("ab"), first["t0"], first["t1"]) and all(
            c["t0"] > first["t1"] for c in calls[1:]
        ):
            if ok(first) and not first["reply"].get("repeated"):
                j.check("S1", not first["reply"]["saved"], f"{j.said(first)}: {what} was saved while {m} was cut off")
            if what in ("revert", "undo", "settle", "restore"):
                if first["status"] > 0 and code(first["reply"]) not in matters.AGAIN:
                    j.check("T6", ok(first), f"{j.said(first)}: a cut-off peer did not take {what}")
            elif (
                first["status"] > 0
                and what not in ("create", "open", "close", "return")
                and not {"run", "base"} <= set(first["body"])
            ):
                j.check("T6", not ok(first), f"{j.said(first)}: a cut-off peer took {what} without `alone`")
        if (
            not (saved := min((c for c in calls if ok(c) and c["reply"]["saved"]), key=lambda c: c["t1"], default=None))
            or what == "open"
        ):
            continue

        def receipt(c: Json) -> Json:
            return {k: c["reply"].get(k) for k in FIELDS + ("version",) * (what in SAME_VERSION)}

        for c in calls:
            where = f"{(c['doc'] or '')[:8]} {c['body']['key']} {c.get('stage', '')} {j.said(c)}"
            # An unsaved try can go with its disk
            if ok(c) and c is not saved and (c["t0"] > saved["t1"] or not j.during(c["t0"], saved["t1"], j.disks)):
                j.check(
                    "T8" if what == "create" else "T5",
                    receipt(c) == receipt(saved),
                    lambda: f"{where}: {what} {difference(receipt(c), receipt(saved))}",
                    c["body"]["key"],
                )
            if c["t0"] > saved["t1"] and (
                c.get("stage") or c.get("holds") and 200 <= c["status"] < 500 and code(c["reply"]) not in matters.AGAIN
            ):
                j.check(
                    "T2",
                    ok(c),
                    f"{where}: the retry of a saved {what} got {c['status']} {c['reply']}",
                    c["body"]["key"],
                )


def due(j: "Judge") -> None:
    seen: dict[tuple[str, str, str], dict[str, Json]]
    read: Any
    wanted, seen = {e["doc"]: e for e in j.of["due"]}, defaultdict(dict)
    for c in j.tagged["due"]:
        seen[c["stage"], c["doc"], c["part"]][c["peer"]] = c
    for (stage, doc, part), calls in seen.items():
        promise, read = {
            "": ("S2", j.text),
            "?at=name:one": ("V2", j.text),
            "/comments": ("K1", matters.threads_of),
            "/versions": ("V1", matters.names_of),
            "/exports": ("D2", lambda r: wordfile.text(r["docx"])),
        }.get(part, ("E1", matters.reviews_of))
        for c in calls.values() if part in wanted[doc]["parts"] else []:
            got, want = read(c["reply"]) if ok(c) else c["reply"], wanted[doc]["parts"][part]
            for p in [promise] if stage == "final" else ["O3"] + ["G5"] * (promise == "V2"):
                j.check(
                    p,
                    got == want,
                    lambda: (
                        f"{doc[:8]} ({wanted[doc]['story']}), {stage} {part} on {c['peer']}: {difference(got, want)}"
                    ),
                    doc,
                )
        same = {
            json.dumps(
                {k: v for k, v in c["reply"].items() if k not in ("replicas", "version", "warnings")}, sort_keys=True
            )
            for c in calls.values()
        }
        j.check("C3", len(same) == 1, f"{doc[:8]}, {stage}: the replicas differ on {part or 'the text'}", doc)


def others(j: "Judge") -> None:
    for c in j.tagged["swept"] + j.tagged["sweep"]:
        if ok(c) and any(d["unsure"] for d in c["reply"]["docs"]):
            j.check("W3", not c["reply"]["complete"], f"{j.said(c)}: complete with unsure work")
    for f in j.faults:
        if f["kind"] == "restart":
            j.check(
                "F11", j.quiet(f["t0"], f["on"]) < 5.5, f"SIGTERM at {j.at(f['t0'])} took {f['on'] - f['t0']:.1f} s"
            )


def judge(j: "Judge") -> None:
    for part in (claims, keys, due, others):
        part(j)
