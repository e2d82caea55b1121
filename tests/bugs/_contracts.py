"""The files that the seeded scripts about Word take: generated ones, or those of `SCRIPT FOLDER [SEEDS]`."""

import base64
import itertools
import random
import sys
from collections.abc import Iterator
from pathlib import Path

from _peers import call
from _word import ADA, P, bookmark, cell, clause, field, note, notes, p, r, row, section, symbol, table, word_file


def generated(rng: random.Random) -> str:
    """No word is in it twice."""
    count, noted = itertools.count(), list[str]()

    def words() -> str:
        return "".join(f"Term{next(count)} " for _ in range(rng.randint(2, 6)))

    def piece() -> str:
        if rng.random() < 0.1:
            noted.append(words())
            return note(len(noted))
        box = f"<w:r><w:pict><v:shape><v:textbox><w:txbxContent>{p(words())}</w:txbxContent></v:textbox></v:shape></w:pict></w:r>"
        link = f'<w:hyperlink r:id="link0">{r(words())}</w:hyperlink>'
        fields = field("MERGEFIELD Price", words()), field(rf"REF _Ref{rng.randint(1, 6)} \r \h", "1")
        return rng.choice([*[r(words())] * 6, r(words(), "<w:b/>"), box, link, *fields, symbol("Symbol", "F03C")])

    def grid() -> str:
        merged = [cell(words(), '<w:vMerge w:val="restart"/>'), *[cell("", "<w:vMerge/>")] * rng.randint(0, 2)]
        return table(*(row(words(), it) for it in [*merged, cell(clause(words()))]))

    body = [p(words(), f'<w:hyperlink r:id="link0">{r(words())}</w:hyperlink>')]
    for number in range(1, 7):
        body += [clause(bookmark(f"_Ref{number}", words(), number), piece(), words())]
        body += [clause(words(), piece(), words(), level=1) for _ in range(rng.randint(0, 2))]
        body += [grid()] * (rng.random() < 0.3) + [p(words(), props=section("header1", "footer1"))] * (number == 3)
    margins = {name: p(words()) for name in ("header1", "footer1", "footer2")}
    return word_file(
        *body, p(words()), section("footer2"), links=["https://example.com/a"], footnotes=notes(*noted), **margins
    )


def contracts(seeds: int) -> Iterator[tuple[str, str, random.Random]]:
    """Each with a name, and the source of all its randomness."""
    for seed in range(int(sys.argv[2]) if sys.argv[2:] else seeds):
        yield f"seed {seed}", generated(rng := random.Random(seed)), rng
        for path in sorted(Path(sys.argv[1]).glob("*.docx")) if sys.argv[1:] else []:
            docx = base64.b64encode(path.read_bytes()).decode()
            if call(P, ADA, "/docs", {"title": "t", "docx": docx})[0] != 415:
                yield f"{path.name}, seed {seed}", docx, random.Random(f"{path.name} {seed}")
