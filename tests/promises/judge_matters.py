"""The verdicts on the stories of matters.py. `j` is judge.py's Judge."""

# Its closures are all called within the turn of the loop that makes them.
# ruff: noqa: B023

import json
from collections import defaultdict
from typing import TYPE_CHECKING, Any

import firm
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
# The writes that need no agreement, and can get an ID on each peer. The stories' only Ctrl-Z is of a restore, so an undo.
STEPS = ("revert", "undo", "settle", "restore", "ctrl_z")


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
    j.notes.update(e["what"] for e in j.of["note"])
    for e in j.of["gave_up"]:
        j.notes[f"stories given up ({e['why']})"] += 1


def receipt(c: Json) -> Json:
    return {k: c["reply"].get(k) for k in FIELDS + ("version",) * (c["what"] in SAME_VERSION)}


def copies(j: "Judge", calls: list[Json], saved: Json) -> bool:
    """Judges the IDs of a step that two peers can have taken without hearing of each other. Says whether it got two.

    Any other step must give one receipt from first to last. That all have the effect of one is judged by the story's texts.
    """
    tries = [c for c in calls if not c.get("stage") and c["status"] != -1 and not 400 <= c["status"] < 500]
    first = [c for c in tries if c["t0"] < saved["t1"] or not c.get("holds")]
    # A try with no answer may have made a copy. So may a peer that passed one on, and then tried another holder.
    unseen = any(not ok(c) or c["t1"] - c["t0"] > 0.2 or j.during(c["t0"], c["t1"]) for c in first)
    seen = len({c["peer"] for c in first}) > 1 and any(ok(c) and receipt(c) != receipt(saved) for c in first)
    if not unseen and not seen:
        return False
    key, doc, settled = saved["body"]["key"], saved["doc"], [c for c in calls if ok(c) and c.get("stage")]
    given = {c["reply"].get("revert") or c["reply"]["change"] for c in calls if ok(c)}
    j.notes["steps that got two IDs"] += len(given) > 1
    where = f"{doc[:8]} {key}: {saved['what']}"
    for c in settled:
        j.check("T5", receipt(c) == receipt(settled[0]), f"{where} has two receipts at the end", key)
    reports = [c for c in j.tagged["copy"] if c["key"] == key]
    for c in reports:
        same = ok(c) and c["reply"]["state"] == reports[0]["reply"].get("state")
        j.check("T5", same, f"{where}: {j.said(c)} gives {c['status']} {c['reply'].get('state')}", key)
    for c in j.tagged["due"] if len(given) > 1 else []:
        if (c["doc"], c["part"]) == (doc, "/reverts") and ok(c):
            listed = [r["revert"] for r in c["reply"]["reverts"] if given & {r["revert"], r["change"]}]
            j.check("T5", len(listed) == 1, f"{where} is listed as {listed} on {c['peer']}", key)
    return len(given) > 1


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
            if what in STEPS:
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

        raced = what in STEPS and copies(j, calls, saved)
        for c in calls:
            where = f"{(c['doc'] or '')[:8]} {c['body']['key']} {c.get('stage', '')} {j.said(c)}"
            # An unsaved try can go with its disk
            lasts = c["t0"] > saved["t1"] or not j.during(c["t0"], saved["t1"], j.disks)
            if ok(c) and c is not saved and lasts and not raced:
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
    for e in j.of["long_typing"]:
        longest = max(e["waits"], key=lambda it: j.quiet(*it))
        j.check("R11", j.quiet(*longest) < 0.5, f"a keystroke waited {longest[1] - longest[0]:.1f} s beside the revert")
        j.notes["the longest keystroke beside the revert of clause 14, in ms"] = round(
            max(t1 - t0 for t0, t1 in e["waits"]) * 1000
        )
        j.notes["the slower of its two reverts, in ms"] = round(
            max(r["t1"] - r["t0"] for r in j.of["long_revert"]) * 1000
        )
    for f in j.faults:
        if f["kind"] == "restart":
            j.check(
                "F11", j.quiet(f["t0"], f["on"]) < 5.5, f"SIGTERM at {j.at(f['t0'])} took {f['on'] - f['t0']:.1f} s"
            )


def judge(j: "Judge") -> None:
    for part in (claims, keys, due, others, firm.judge):
        part(j)
