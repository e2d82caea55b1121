"""Seeded rewrites move, drop and reword rows, in a view that does not say which line is which cell: the plain text, the
numbered view, a quote, and any view for a table within a cell. Each value must land in its cell. A new row is refused. `SCRIPT [SEEDS]`"""

import copy
import random
import sys
from collections import Counter

from _peers import verdict
from _word import Doc, cell, clause, field, p, row, shape, table, word_file

LABELS = ["Setup", "Help desk", "Hosting", "Training", "Travel", "Audit", "Storage", "Backups"]
VALUES = ["Nil", "100", "100", "200", "Buyer pays", "Seller pays", ""]
FIELD = "See 7"
Rows = list[list[list["Block"]]]
Block = str | Rows


def some_rows(rng: random.Random) -> Rows:
    width = rng.randint(1, 3)

    def value() -> list[Block]:
        return [rng.choice(VALUES)] if rng.random() < 0.85 else [*rng.choices(VALUES[:-1], k=2)]

    return [[[label], *(value() for _ in range(width))] for label in rng.sample(LABELS, rng.randint(3, 7))]


def written(block: Block) -> str:
    if not isinstance(block, str):
        return table(*(row(*(cell("".join(map(written, it))) for it in own)) for own in block), columns=len(block[0]))
    return (
        clause(block) if block.endswith(".") else p("See ", field("DOCPROPERTY x", "7")) if block == FIELD else p(block)
    )


def lines(block: Block) -> list[str]:
    return [block] if isinstance(block, str) else [x for own in block for it in own for b in it for x in lines(b)]


def markdown(block: Block, is_inner: bool = False) -> str:
    if isinstance(block, str):
        return block
    elif is_inner:
        return "<br>".join(" \\| ".join("<br>".join(map(str, it)) for it in own) for own in block)
    rows = [["<br>".join(markdown(b, True) for b in it if b) for it in own] for own in block]
    return "\n".join(f"| {' | '.join(it)} |" for it in [rows[0], ["---"] * len(rows[0]), *rows[1:]])


def change(rng: random.Random, rows: Rows) -> None:
    kind, own = rng.randrange(7), rng.choice(rows)
    if kind <= 1 and len(rows) > 1:
        rows.remove(own)
    elif kind <= 3:
        rows.remove(own)
        rows.insert(rng.randrange(len(rows) + 1), own)
    elif kind == 4:
        own[0][0] = rng.choice(["Other", f"{own[0][0]} fee"])
    elif kind == 5 and len(words := rng.choice(own)) > 1:
        words[1:2] = rng.choice([[], ["More words", words[1]]])
    else:
        rng.choice(own[1:])[0] = rng.choice(["300", "Lessor pays", "Buyer pays half"])


def outcome(seed: int) -> str:
    rng = random.Random(seed)
    first, second, view = some_rows(rng), some_rows(rng), rng.choice(["plain", "numbered", "markdown", "quote"])
    is_nested = view == "markdown" or rng.random() < 0.3
    outer: Rows = [[["Part"], ["Prices"]], [["A"], ["As below", second, "All net"]]]
    blocks: list[Block] = ["Fees are these.", first, FIELD, "Tax is on top.", outer if is_nested else second, "Signed"]
    doc, old = Doc(word_file(*map(written, blocks))), copy.deepcopy(blocks)
    if adds_row := rng.random() < 0.1:
        second.insert(rng.randrange(1, len(second)), [["Extra"], *(["5"] for _ in second[0][1:])])
    for _ in range(0 if adds_row else rng.randint(1, 4)):
        change(rng, rng.choice([first, second]))
    if rng.random() < 0.3:
        blocks[3] = "Tax is charged on top."
    numbers = iter(range(1, 9))
    new = [f"{next(numbers)}. {it}" if view != "plain" and it[-1] == "." else it for it in blocks]
    if view == "markdown":
        text = "\n\n".join(map(markdown, new)) + "\n"
    else:
        text = "".join(line + "\n" for it in new for line in lines(it))
        text = text.replace(FIELD, "See \ufffc") if view == "plain" else text
    edit = {"text": text}
    if view == "quote":
        ends = [doc.view(), text]
        edit = dict(
            zip(("find", "replace"), (it[it.index("these.") : -1].replace("2. Tax", "Tax") for it in ends), strict=True)
        )
    status, said = doc.attempt("/edits", edits=[edit], base=doc.get()["version"])
    got = shape(doc.export()["docx"])
    if (status, got) == (409, old) if adds_row else got == blocks:
        return "right"
    print(f"seed {seed}", view, status, said.get("error"), old, blocks, got, sep="\n  ")
    return "refused" if (status, got) == (409, old) else "wrong"


print(outcomes := Counter(map(outcome, range(int(sys.argv[1]) if sys.argv[1:] else 150))))
verdict(set(outcomes) != {"right"})
