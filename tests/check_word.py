"""Edits every contract in a folder, and has other programs judge the Word files that Retract writes.

    PYTHONPATH=clients/python/src python3 tests/check_word.py FOLDER [SEEDS]

It needs `pandoc`, `soffice`, `ooxml-validator` (npm: @xarsh/ooxml-validator) and docx-scalpel (PyPI).
"""

import difflib
import importlib
import io
import json
import random
import re
import subprocess
import sys
import tempfile
import zipfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Lock
from xml.etree import ElementTree

from conftest import running
from retract import Client, Document, Move, Refused, Run, Splice

W = "{http://schemas.openxmlformats.org/wordprocessingml/2006/main}"
SECRET = "Zugzwang"
SCALPEL = importlib.import_module("docx_scalpel.session")
SCALPEL_TURN = Lock()

Verdict = tuple[str, list[str], list[str]]
"""A check's name, what it found and what it expected."""


def parts(file: bytes) -> dict[str, bytes]:
    with zipfile.ZipFile(io.BytesIO(file)) as package:
        return {name: package.read(name) for name in sorted(package.namelist())}


def lines(file: bytes) -> list[str]:
    stories = [xml for name, xml in parts(file).items() if re.match(r"word/(document|\w+notes|header|footer)", name)]
    paragraphs = [paragraph for xml in stories for paragraph in ElementTree.fromstring(xml).iter(W + "p")]
    return [line for each in paragraphs if (line := "".join(t.text or "" for t in each.iter(W + "t")).strip())]


def resolved(file: bytes, how: str) -> list[str]:
    with SCALPEL_TURN:
        return lines(getattr(SCALPEL, f"docx_diff_{how}_revisions")(file))


class Judges:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def run(self, file: bytes, *command: str) -> str:
        (self.folder / "file.docx").write_bytes(file)
        return subprocess.run(
            [*command, "file.docx"], cwd=self.folder, capture_output=True, text=True, check=False
        ).stdout

    def words(self, file: bytes, how: str = "accept") -> list[str]:
        tree = self.run(file, "pandoc", f"--track-changes={how}", "-t", "json")
        assert tree, "pandoc cannot read the file"
        # It puts a space where a paragraph's mark was deleted, so spaces cannot count.
        return "".join(re.findall(r'"t":"Str","c":"((?:[^"\\]|\\.)*)"', tree)).split(".")

    def errors(self, file: bytes) -> set[str]:
        found = json.loads(self.run(file, "ooxml-validator"))["errors"]
        return {re.sub(r"'[\d.-]+'", "", error["description"]) for error in found}

    def saved(self, file: bytes, kind: str) -> bytes:
        profile = f"-env:UserInstallation={(self.folder / 'profile').as_uri()}"
        result = self.folder / f"saved/file.{kind.split(':')[0]}"
        result.unlink(missing_ok=True)
        self.run(file, "soffice", profile, "--headless", "--convert-to", kind, "--outdir", "saved")
        return result.read_bytes()


def scribble(doc: Document, run: Run, rng: random.Random, word: str) -> None:
    """Replaces a word, adds, joins, deletes or moves lines, or adds a clause."""
    seen = doc.read()
    words = list(re.finditer(r"(?<![^ \n])[A-Za-z]+(?![^ \n])", seen.text))
    if not words:
        return
    one, other = rng.choice(words), rng.choice(words)
    start, to = (seen.text.rfind("\n", 0, it.start()) + 1 for it in (one, other))
    end = seen.text.find("\n", start) + 1 or len(seen.text)
    edits: list[Splice | Move] = [Splice(one.start(), len(one[0]), word)] * 3
    edits += [Splice(one.end(), 0, f" {word}\n{word}"), Splice(start, end - start), Move(start, end - start, to)]
    if seen.format == "docx":
        edits += [Splice(end - 1, 1), Splice(one.start(), min(80, len(seen.text) - one.end()))]
    try:
        if rng.random() < 0.1 and (clauses := doc.outline().clauses):
            run.add_clause(f"{word}. It is new.", after=rng.choice(clauses).name)
        else:
            run.edit([rng.choice(edits)], base=seen.version)
    except Refused as refusal:
        assert refusal.code in ("read_only", "ambiguous"), refusal


def draft(doc: Document, agent: Document, rng: random.Random) -> None:
    """Four runs, of which two are taken back. The last holds the secret."""
    runs = []
    for writer, word in [(doc, "Lawyer"), (agent, "Machine"), (doc, "Partner"), (agent, SECRET)]:
        with writer.run(SECRET) as run:
            for _ in range(12):
                scribble(writer, run, rng, word)
        runs.append(run.id)
    for taken in (runs[3], rng.choice(runs[:3])):
        doc.revert(taken, reason=SECRET)
    with suppress(Refused):
        doc.comment(max(doc.read().text.split("\n"), key=len), SECRET)


def untouched(doc: Document, original: bytes) -> Iterator[Verdict]:
    old, new = parts(original), parts(doc.export_word(since="original")[0])
    authors = [
        sorted(
            {str(it) for it in re.findall(rb'<w:(?:ins|del|moveTo) [^>]*w:author="([^"]*)', file["word/document.xml"])}
        )
        for file in (new, old)
    ]
    if not any(b"w:author=" in xml for xml in old.values()):
        scrubbed = r"(?i)docProps|customXml|.*\.rels|\[Content|.*(settings|people|document)\.xml|.*/$"
        yield (
            "round trip of other parts",
            [name for name in old if not re.match(scrubbed, name) and old[name] != new.get(name)],
            [],
        )
        own, wanted = (re.findall(r"(?s)<w:p[ >].*?</w:p>", file["word/document.xml"].decode()) for file in (new, old))
        yield "round trip of paragraphs", own, wanted
    yield "round trip of authors", authors[0], authors[1]


def check(lawyer: Client, agent: Client, path: Path, seed: int, judges: Judges) -> Iterator[Verdict]:
    known: set[str] = set()
    if path.suffix == ".docx":
        doc, known = (
            lawyer.import_word(path.stem, path.read_bytes(), sender="Them")[0],
            judges.errors(path.read_bytes()),
        )
        yield from untouched(doc, path.read_bytes())
    else:
        doc = lawyer.create(path.stem, path.read_text(encoding="utf-8"))
    base = doc.export_word(at="original")[0]
    draft(doc, agent.document(doc.id), random.Random(f"{path.name} {seed}"))
    clean, redline = (doc.export_word(since=since, to=SECRET, confirm=True)[0] for since in (None, "original"))

    for how, wanted in [("accept", clean), ("reject", base)]:
        yield f"{how} by docx-scalpel", resolved(redline, how), lines(wanted)
        yield f"{how} by pandoc", judges.words(redline, how), judges.words(wanted)
    yield "validator", sorted((judges.errors(clean) | judges.errors(redline)) - known), []
    everything = b"".join(xml for file in (clean, redline) for xml in parts(file).values()).decode(errors="replace")
    yield "no leak", re.findall(SECRET, everything + re.sub("<[^>]*>", "", everything)), []

    text, printed = doc.read().text, judges.saved(clean, "txt:Text (encoded):UTF8").decode()
    starts = [
        "".join(f"{it.number}{text[it.at : it.at + min(it.len, 20)]}".split()).split("\ufffc")[0]
        for it in doc.paragraphs().paragraphs
        if it.number and re.search(r"\d|\w[.)]", it.number) and it.part == "body" and it.len
    ]
    printed = "".join(printed.split())
    yield "numbers by LibreOffice", [start for start in starts if start not in printed], []
    for name, file in [("clean", clean), ("redline", redline)]:
        for way, returned in [("as sent", file), ("saved by LibreOffice", judges.saved(file, "docx"))]:
            hunks = doc.import_reply(returned, "Them", dry_run=True).hunks or []
            yield f"{name} returns {way}", [f"{hunk.removed!r} to {hunk.inserted!r}" for hunk in hunks], []


def main(folder: Path, seeds: int) -> int:
    jobs = [
        (path, seed) for path in sorted(folder.iterdir()) for seed in range(seeds) if path.suffix in (".docx", ".md")
    ]
    with tempfile.TemporaryDirectory() as scratch, running(Path(scratch)) as cluster, ThreadPoolExecutor(4) as pool:

        def verdicts(job: tuple[Path, int]) -> list[Verdict]:
            lawyer, agent = (Client(cluster.urls[0], cluster.token(*who)) for who in [("Ada",), (SECRET, "agent")])
            try:
                return list(check(lawyer, agent, *job, Judges(Path(tempfile.mkdtemp(dir=scratch)))))
            except Refused as refusal:
                return [] if refusal.code == "unsupported_file" else [("no refusal", [str(refusal)], [])]

        tried, passed = Counter[str](), Counter[str]()
        for (path, seed), all_verdicts in zip(jobs, pool.map(verdicts, jobs), strict=True):
            for name, found, wanted in all_verdicts:
                tried[name] += 1
                passed[name] += found == wanted
                if differences := [it[:160] for it in difflib.unified_diff(wanted, found, n=0) if it[0] != "@"][2:8]:
                    print(f"{path.name}, seed {seed}, {name}: {differences}", flush=True)
    for name, count in tried.items():
        print(f"| {name} | {passed[name]} of {count} |")
    return int(passed != tried)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 1))
