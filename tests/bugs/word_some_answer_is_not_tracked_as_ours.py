"""They track random changes, and we answer with random edits and moves. In our redline against `received`, accepting all must give
our text, rejecting ours their text, and rejecting all what they were sent. If it comes back untouched, it changes nothing."""

import random
import re
import sys

from _peers import verdict
from _word import THEIRS, Doc, deleted, inserted, lines, p, r, settled, word_file


def negotiation(seed):
    """The document after both sides' changes, and what they were sent."""
    rng, count = random.Random(seed), iter(range(10, 999))
    word = lambda: rng.choice(("pay", "fee", "law", "cap")) + str(next(count))
    first, theirs = [[word() for _ in range(5)] for _ in range(4)], []
    for line in first:
        ways = lambda it: (r(it), deleted(it) + inserted(word()), inserted(word() + " ") + r(it))
        pieces = [
            rng.choices(ways(it), (6, 1, 1))[0] + r(" ") if rng.random() > 0.1 else deleted(it + " ") for it in line
        ]
        theirs.append(p(*pieces, "stop."))
        if rng.random() < 0.3:
            theirs.append(p(inserted(f"{word()} {word()} new."), props=f"<w:rPr><w:ins {THEIRS}/></w:rPr>"))
    sent = [" ".join(it) + " stop." for it in first]
    if seed % 3 == 0:
        doc = Doc(word_file(*theirs), **{"from": "Acme"})
    else:
        doc = Doc(word_file(*map(p, sent))) if seed % 3 == 1 else Doc(text="\n\n".join(sent) + "\n\n")
        doc.send()
        doc.take(word_file(*theirs), base="sent")
    for _ in range(rng.randint(1, 4)):
        read = doc.get()
        words, whole = (list(re.finditer(it, read["text"])) for it in (r"\w+\d ", r".+\n+"))
        one, (line, other) = rng.choice(words), rng.sample(whole, 2) if len(whole) > 1 else whole * 2
        edits = [
            {"at": one.start(), "delete": len(one[0])},
            {"at": one.start(), "delete": len(one[0]) - 1, "insert": rng.choice([it for own in first for it in own])},
            {"at": one.end() - 1, "insert": "0"},
            {"at": one.start(), "insert": word() + " "},
            {"at": line.end(), "insert": re.sub(".+", word() + " ours.", line[0])},
            {"at": line.start(), "delete": len(line[0])},
            {"move": {"at": line.start(), "len": len(line[0]), "to": other.start()}},
        ]
        doc.edit(
            rng.choice(edits if len(whole) > 2 and other.start() != line.end() else edits[:5]), base=read["version"]
        )
    return doc, sent, lines(settled(word_file(*theirs), True))


def is_wrong(seed):
    doc, sent, received = negotiation(seed)
    redline, ours = doc.send(since="received"), [it for it in doc.text().splitlines() if it]
    found = [
        lines(it)
        for it in (settled(redline, True), settled(settled(redline, False, "ada"), True), settled(redline, False))
    ]
    found.append(doc.take(redline)["runs"])
    wrong = [it for it in zip(range(4), found, (ours, received, sent, []), strict=True) if it[1] != it[2]]
    if wrong:
        print(seed, *wrong[0], sep="\n  ")
    return bool(wrong)


if __name__ == "__main__":
    verdict(any(is_wrong(seed) for seed in [*range(int(sys.argv[1]) if sys.argv[1:] else 60), 75, 856]))
