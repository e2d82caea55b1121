"""After random edits and moves, a redline with all accepted is not the present, or with all rejected not the base, in its words,
numbers, cells, merges or references. Or the file that they reject does not bring the base back. docx-scalpel, which is not ours,
accepts, rejects, counts and draws. A second reader here, which shares no code with Retract's, also follows references."""

# needs: time, scalpel

import base64
import random
import re
import xml.etree.ElementTree as ET

from docx_scalpel import session as scalpel

from _contracts import contracts
from _peers import verdict
from _word import BODY, Doc, W, control, parts, settled, words_of


def value(node: ET.Element, path: str) -> str | None:
    found = node.find("/".join(W + step for step in path.split("/")))
    return None if found is None else found.get(W + "val", "")


def read(docx: str) -> list[object]:
    """Each cell with its merge, each paragraph with its place in a list, and the words that each reference leads to."""
    root, found, targets, waiting = (
        ET.fromstring(parts(docx)[BODY]),
        list[object](),
        dict[str | None, str](),
        list[str | None](),
    )
    for node in root.iter():
        if node.tag in (W + "tr", W + "tc"):
            found.append((node.tag[-2:], value(node, "tcPr/vMerge") in ("", "continue"), words_of(node)))
        elif node.tag == W + "p":
            listed = value(node, "pPr/numPr/numId"), value(node, "pPr/numPr/ilvl")
            waiting += [it.get(W + "name") for it in node.iter(W + "bookmarkStart")]
            if words_of(node) or any(listed):
                found.append((words_of(node), listed, value(node, "pPr/pStyle")))
                targets |= dict.fromkeys(waiting, words_of(node))
                waiting.clear()
    cited = re.findall(r"\bREF (\w+)", "".join(it.text or "" for it in root.iter(W + "instrText")))
    return found + [targets.get(name) for name in cited]


def drawn(docx: str, how: str = "accept") -> list[object]:
    """Each cell with its spans, and each paragraph with the number that it prints."""
    file = getattr(scalpel, f"docx_diff_{how}_revisions")(base64.b64decode(docx))
    found = list[object]()
    for node in ET.fromstring(scalpel.convert_docx_to_html(file)).iter():
        tag, words = node.tag.rpartition("}")[2], "".join(node.itertext()).replace("\xa0", " ").strip()
        if tag in ("tr", "td", "th") or words and re.fullmatch(r"p|h\d", tag):
            found.append((tag, node.get("rowspan"), node.get("colspan"), words))
    return found


def scribble(doc: Doc, rng: random.Random, only_moves: bool) -> None:
    seen = doc.get()
    lines = [it for it in doc.get("/paragraphs")["paragraphs"] if it.get("part", "body") == "body"]
    if not lines:
        return
    if only_moves:
        lines = [it for it in lines if not it.get("cell") and it.get("number")] or lines
    line, to = rng.choice(lines), rng.choice(lines)["at"]
    at, size = line["at"], line["len"] + 1
    place = {key: line["cell"][key] for key in ("table", "row")} if line.get("cell") else None
    row = [it for it in lines if place and place.items() <= (it.get("cell") or {}).items()] or [line]
    edits = [
        {"move": {"at": at, "len": size, "to": to}},
        {"at": at, "delete": size},
        {"at": at + rng.randrange(size), "insert": rng.choice(["new words ", "new\nline "])},
        {"at": at, "delete": rng.randrange(size), "insert": "Other "},
        {"at": row[0]["at"], "delete": sum(it["len"] + 1 for it in row)},
        {"move": {"at": row[0]["at"], "len": sum(it["len"] + 1 for it in row), "to": to}},
    ]
    status, answer = doc.attempt("/edits", edits=[edits[0] if only_moves else rng.choice(edits)], base=seen["version"])
    control(status in (200, 409) or "into itself" in str(answer), str(answer))


def differs(title: str, got: list[object], wanted: list[object]) -> bool:
    """A reference whose target is gone may lead anywhere."""
    wrong = [(a, b) for a, b in zip(got, wanted, strict=False) if a != b and b is not None]
    if wrong or len(got) != len(wanted):
        print(f"{title}: {len(got)} for {len(wanted)}, {str(wrong[:1])[:700]}")
    return bool(wrong) or len(got) != len(wanted)


faults = []
for title, docx, rng in contracts(60):
    for only_moves in (False, True):
        doc = Doc(Doc(docx).export()["docx"], **{"from": "Acme"})
        base, view = doc.export()["docx"], doc.view()
        for _ in range(2 if only_moves else 8):
            scribble(doc, rng, only_moves)
        now, redline = doc.export()["docx"], doc.send(since="received")
        faults.append(differs(f"{title}, accepted", read(settled(redline, True)), read(now)))
        faults.append(differs(f"{title}, rejected", read(settled(redline, False)), read(base)))
        faults.append(differs(f"{title}, accepted by docx-scalpel", drawn(redline), drawn(now)))
        faults.append(differs(f"{title}, rejected by docx-scalpel", drawn(redline, "reject"), drawn(base)))
        for file in (redline, settled(redline, True)):
            answer = doc.take(file, dry_run=True)
            faults.append(differs(f"{title}, returned", [answer["hunks"] + answer["not_applied"]], [[]]))
        if only_moves:
            doc.take(settled(redline, False))
            # Editors add and drop empty paragraphs as they save, so a reply leaves those alone.
            faults.append(
                differs(f"{title}, rejected by them", *(re.findall(r".*\S.*", it) for it in (doc.view(), view)))
            )
print(f"{sum(faults)} of {len(faults)} were wrong")
verdict(any(faults))
