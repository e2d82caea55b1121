"""Seeded rewrites of a Markdown view move, drop and reword rows, cells and clauses. The document must then read as they were
written. One that adds a row or a column is refused, and writes nothing. `SCRIPT [SEEDS]`"""

import random
import re
import sys

from _peers import verdict
from _word import Doc, cell, clause, p, row, shape, table, word_file

VALUES = ["Nil", "100", "200", "Buyer pays", "Seller pays", "Help desk", "Setup", ""]
Rows = list[list[list[str]]]


def some_cell(rng: random.Random) -> list[str]:
    return [rng.choice(VALUES)] if rng.random() < 0.8 else rng.choices(VALUES[:-1], k=rng.randint(2, 3))


def spelt(blocks: list[str | Rows]) -> str:
    def grid(rows: Rows) -> str:
        lines = [["<br>".join(it) for it in own] for own in rows]
        return "\n".join(f"| {' | '.join(it)} |" for it in [lines[0], ["---"] * len(lines[0]), *lines[1:]])

    return "\n\n".join(it if isinstance(it, str) else grid(it) for it in blocks) + "\n"


def written(block: str | Rows) -> str:
    if isinstance(block, str):
        return clause(block[3:]) if block[0].isdigit() else p(block)
    return table(*(row(*(cell("".join(map(p, it))) for it in own)) for own in block), columns=len(block[0]))


def change(rng: random.Random, blocks: list[str | Rows]) -> None:
    at = rng.choice([at for at, it in enumerate(blocks) if not isinstance(it, str)])
    rows, kind = blocks[at], rng.randrange(7)
    assert not isinstance(rows, str)
    if kind == 0 and len(rows) > 1:
        rows.pop(rng.randrange(len(rows)))
    elif kind == 1:
        rows.insert(rng.randrange(len(rows)), rows.pop(rng.randrange(len(rows))))
    elif kind == 2:
        blocks.insert(at + rng.randrange(2), rng.choice(VALUES[3:-1]))
    elif kind == 3:
        clauses = [at for at, it in enumerate(blocks) if isinstance(it, str) and it[:2] in ("2.", "3.")]
        words = str(blocks.pop(rng.choice(clauses))).replace("each", rng.choice(["each", "every"]))
        blocks.insert(rng.randrange(1, len(blocks)), words)
    else:
        rng.choice(rows)[rng.randrange(len(rows[0]))] = some_cell(rng)


def is_right(seed: int) -> bool:
    rng = random.Random(seed)

    def rows() -> Rows:
        width = rng.randint(1, 3)
        return [[some_cell(rng) for _ in range(width)] for _ in range(rng.randint(2, 5))]

    blocks: list[str | Rows] = [
        "1. Fees are these.",
        rows(),
        "Rates are fixed.",
        "2. Tax is charged on top each month.",
    ]
    blocks += ["3. Notice is given to each party in writing.", "Costs follow.", rows(), "Signed by both."]
    doc, old, more = Doc(word_file(*map(written, blocks))), spelt(blocks), dict[str, object]()
    if rng.random() < 0.2:
        first = blocks[1]
        assert not isinstance(first, str)
        blocks[1] = rng.choice([[*first, first[0]], [[["New"], *it] for it in first]])
        status = doc.attempt("/edits", edits=[{"text": spelt(blocks)}], base=doc.get()["version"])[0]
        if is_wrong := (status, doc.view("markdown")) != (409, old):
            print(
                f"seed {seed}", status, None, more, *map(repr, (old, spelt(blocks), doc.view("markdown"))), sep="\n  "
            )
        return not is_wrong
    for _ in range(rng.randint(1, 5)):
        change(rng, blocks)
    new = spelt(blocks)
    if rng.random() < 0.5 and old.split("\n\n2. ")[1] == new.split("\n\n2. ")[1]:
        new, more = new.split("\n2. ")[0], {"clause": "1", "read": {"at": 0, "len": 9999}}
    status, said = doc.attempt("/edits", edits=[{"text": new, **more}], base=doc.get()["version"])
    if more and "may not be part of the clause" in str(said):
        return doc.view("markdown") == old
    # A new paragraph is like its neighbour, so it may get a number.
    views = (re.sub(r"(?m)^\d+\. (?=Fees|Tax|Notice)", "N. ", it) for it in (doc.view("markdown"), spelt(blocks)))
    got, wanted = (re.sub(r"(?m)^\d+\. ", "", it) for it in views)
    cells = [it for it in shape(doc.export()["docx"]) if not isinstance(it, str)]
    if is_wrong := got != wanted or cells != [it for it in blocks if not isinstance(it, str)]:
        print(f"seed {seed}", status, said.get("error"), more, *map(repr, (old, wanted, got)), sep="\n  ")
    return not is_wrong


verdict(not all([*map(is_right, range(int(sys.argv[1]) if sys.argv[1:] else 60))]))
