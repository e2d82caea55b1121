"""X1 and X3 under faults: a request at a limit is served, and one past it is refused and changes nothing. Import and
export give back the same bytes. A quote matches once, in whole words, and a rewrite drops no sub-clause.
"""

# needs: faults

import os
import subprocess
from pathlib import Path

from _peers import TMP, R, token
from _storm import P, User, code, expect, play, settled

ADA = token("ada")
ENV = {**os.environ, "RETRACT_URL": ",".join(p["url"] for p in P), "RETRACT_TOKEN": ADA}
TEXT = "1. Fees. Pay 1,500 within sixteen days.\n1.1 Late sums bear interest.\n2. Law. Pay in Ohio.\n"
PIECES = [
    "word ",
    "\r\n",
    "\n",
    "\r",
    "\t",
    "é",
    "e\u0301",
    "😀",
    "\u202e",
    "\u00a0",
    "“x”",
    "第2条",
    "  ",
    "\u2028",
    "**",
]


def refusals(dice, record):
    ada = User(ADA, dice, record)
    doc, version = ada.create(TEXT, title="t" * 1000)
    good = {"find": "Ohio", "replace": "Utah"}
    edits = lambda *more: ("/edits", {"base": version, "edits": [good, *more]})
    move = {"move": {"at": 0, "len": 1, "to": 3}}
    cases = [
        ("X1", "bad_request", "/rename", {"title": "t" * 1001}),
        ("X1", "bad_request", "/runs", {"label": "t" * 1001}),
        ("X1", "bad_request", "/edits", {"edits": [good], "key": "k" * 1001}),
        ("X1", "bad_request", "/runs?limit=1001", None),
        ("X1", "too_large", "/share", {"authors": [f"a{n}" for n in range(5001)]}),
        ("X1", "too_large", *edits(*[good] * 10_000)),
        ("X1", "too_large", "/edits", {"base": version, "edits": [{"at": 0}] * 100_001}),
        ("X1", "too_large", "/edits", {"base": version, "edits": [move] * 101}),
        ("X3", "ambiguous", *edits({"find": "Pay", "replace": "Owe"})),
        ("X3", "no_match", *edits({"find": "within six", "replace": "within ten"})),
        ("X3", "no_match", *edits({"find": "500", "replace": "600"})),
        ("X3", "ambiguous", *edits({"clause": "1", "text": "1. Fees. Pay nothing."})),
    ]
    for promise, refusal, path, body in dice.sample(cases, 4):
        status, reply = ada.ask(doc + path, body)
        expect(promise + " refused", code(reply) == refusal, path, status, reply)
    ada.do(doc + "/runs?limit=1000")
    ada.do(doc + "/edits", {"base": version, "edits": [{"at": 0, "insert": "x"}] * 1000, "key": "k" * 1000})

    def judge():
        end = [settled(doc, field) for field in ("text", "title", "authors")]
        expect("X1 changes nothing", end == ["x" * 1000 + TEXT, "t" * 1000, None], end)

    return judge


def round_trip(dice, record):
    path = Path(f"{TMP}/{dice.getrandbits(64):x}.txt")
    data = (dice.choice(["", "\ufeff"]) + "Terms " + "".join(dice.choices(PIECES, k=dice.randrange(3000)))).encode()
    path.write_bytes(data)
    command = lambda *args: subprocess.run([R, *args], env=ENV, capture_output=True, text=True, check=False)
    made = command("import", path)
    record.append(made.stdout + made.stderr)
    if made.returncode:
        return None

    def judge():
        record.append(command("export", made.stdout.split()[-1], path.with_suffix(".md")).stderr)
        expect("X3 same bytes", path.with_suffix(".md").read_bytes() == data)

    return judge


play([refusals, refusals, round_trip], ["X1 refused", "X3 refused", "X1 changes nothing", "X3 same bytes"])
