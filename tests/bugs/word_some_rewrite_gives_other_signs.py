"""Seeded edits that repeat, move, copy and leave out a view's signs. The view must then read as they were written."""

import random
import sys

from _peers import verdict
from _word import Doc, clause, holders, r, word_file

LOOKS = {
    "~~": "<w:strike/>",
    "<sup>": '<w:vertAlign w:val="superscript"/>',
    "<sub>": '<w:vertAlign w:val="subscript"/>',
}
Phrase = list[tuple[str, str]]
refused = list[int]()


def phrase(rng: random.Random) -> Phrase:
    """Words, each with the sign before it."""
    n, word = str(rng.choice([2, 6, 30])), rng.choice(["rent", "fees", "the cap", "all costs"])
    signed: list[Phrase] = [
        [("", "10"), ("<sup>", n), ("", f" {word}")],
        [("", f"{n} m"), ("<sup>", "2")],
        [("", "CO"), ("<sub>", n)],
        [("~~", n), ("", "60 days")],
        [("~~", f"{word} or {n}")],
    ]
    return rng.choice([*signed, [("", f"{word} {n}")], [("", word)]])


def spelt(line: list[Phrase]) -> str:
    return "Pay " + ", ".join("".join(s + it + s.replace("<", "</") for s, it in own) for own in line) + " now."


def written(line: list[Phrase]) -> str:
    runs = ["".join(r(it, LOOKS.get(sign, "")) for sign, it in own) for own in line]
    return clause("Pay ", r(", ").join(runs), " now.")


def is_right(seed: int) -> bool:
    rng = random.Random(seed)
    last: list[Phrase] = [[(sign, "9")] for sign in LOOKS]
    lines = [[[("", "5 m"), ("<sup>", "3")], *(phrase(rng) for _ in range(4))] for _ in range(2)]
    doc, old = Doc(word_file(*map(written, [*lines, last]))), spelt(line := lines[0])
    for _ in range(rng.randint(1, 3)):
        at = rng.randrange(1, len(line))
        new = rng.choice([phrase(rng), phrase(rng), line.pop(rng.randrange(1, len(line)))])
        line.insert(at, new)
        line.extend([phrase(rng)] * (rng.random() < 0.3))
    view = rng.choice(["numbered", "markdown"])
    edit: dict[str, object] = rng.choice(
        [
            {"text": doc.view(view).replace(old, spelt(line), 1)},
            {"clause": "1", "text": "1. " + spelt(line), "read": {"at": 0, "len": 999}},
            {"clause": "1", "find": old, "replace": spelt(line)},
            {"add_clause": {"text": spelt(line), "before": "1"}},
        ]
    )
    wanted = [spelt(line), *[old] * ("add_clause" in edit), spelt(lines[1]), spelt(last)]
    status, said = doc.attempt("/edits", edits=[edit], base=doc.get()["version"])
    # Two phrases can differ only in their signs.
    if status == 409 and "no redline shows" in str(said):
        refused.append(seed)
        wanted = [old, *wanted[-2:]]
    got = [it[3:] for it in doc.view().splitlines()]
    if got != wanted:
        print(f"seed {seed}", edit, old, got[0], sep="\n  ")
    return got == wanted and not holders(doc.export()["docx"], "sup&gt;")


def leaves(edit: dict[str, object], wanted: str, status: int = 200) -> bool:
    doc = Doc(word_file(clause("Pay ", r("30", LOOKS["~~"]), " for 10", r("6", LOOKS["<sup>"]), " m ~~~~")))
    got = doc.attempt("/edits", edits=[edit], base=doc.get()["version"])[0], doc.view()
    print(got)
    return got == (status, f"1. {wanted} m ~~~~\n")


CASES = [
    leaves({"find": "30", "replace": "45"}, "Pay 45 for 10<sup>6</sup>"),
    leaves(
        {"find": "106", "replace": "106 or 5 km<sup>2</sup> or"}, "Pay ~~30~~ for 10<sup>6</sup> or 5 km<sup>2</sup> or"
    ),
    leaves({"find": "for", "replace": "for ~~5 or"}, "Pay ~~30~~ for ~~5 or 10<sup>6</sup>"),
    leaves({"text": "1. Pay ~~30~~ to 10<sup>6</sup> m ~~~~\n"}, "Pay ~~30~~ to 10<sup>6</sup>"),
    leaves({"find": "for", "replace": "for CO<sub>2</sub>"}, "Pay ~~30~~ for 10<sup>6</sup>", 409),
]
SEEDS = range(int(sys.argv[1]) if sys.argv[1:] else 40)
are_right = [*CASES, *map(is_right, SEEDS)]
print("refused:", refused)
# These are a known issue. Of the first 40 seeds, no other may join them.
KNOWN = [10]
verdict(not all(are_right) or [it for it in refused if it < 40] != KNOWN or len(refused) > len(SEEDS) / 10)
