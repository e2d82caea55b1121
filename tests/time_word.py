"""Times the calls on Word files as a client of three peers sees them, and the same job in adeu (PyPI).

PYTHONPATH=clients/python/src python3 tests/time_word.py CONTRACT.docx
"""

import importlib
import io
import logging
import re
import statistics
import sys
import tempfile
import time
import zipfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from conftest import running
from retract import Client, Quote

REPEATS = 7
EDITS = 50
TIMES: dict[str, list[float]] = defaultdict(list)


@contextmanager
def timed(name: str) -> Iterator[None]:
    start = time.perf_counter()
    yield
    TIMES[name].append(1000 * (time.perf_counter() - start))


def repeated(file: bytes, times: int) -> bytes:
    """The file with its body so many times."""
    longer = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(file)) as old, zipfile.ZipFile(longer, "w", zipfile.ZIP_DEFLATED) as new:
        for name in old.namelist():
            xml = old.read(name)
            if name == "word/document.xml":
                start, end = xml.index(b"<w:body>") + len(b"<w:body>"), xml.rindex(b"<w:sectPr")
                xml = xml[:start] + xml[start:end] * times + xml[end:]
            new.writestr(name, xml)
    return longer.getvalue()


def quotes_in(text: str) -> list[Quote]:
    found = (re.search(r"(?<= )(?:[a-z]+ ){4}[a-z]+(?= )", line) for line in text.split("\n"))
    once = [it[0] for it in found if it and text.lower().count(it[0]) == 1]
    return [Quote(words, words.rsplit(" ", 1)[0] + " revised") for words in once[:: len(once) // EDITS][:EDITS]]


def in_adeu(file: bytes, quotes: list[Quote]) -> bytes:
    adeu = importlib.import_module("adeu")
    with timed("adeu: open, 50 edits and redline"):
        engine = adeu.RedlineEngine(io.BytesIO(file), author="Kim")
        done = engine.process_batch([adeu.ModifyText(target_text=it.find, new_text=it.replace) for it in quotes])
        redline = bytes(engine.save_to_stream().getvalue())
    assert done["edits_applied"] == EDITS, done
    return redline


def main(file: bytes) -> None:
    log = importlib.import_module("structlog")
    log.configure(wrapper_class=log.make_filtering_bound_logger(logging.ERROR))
    with tempfile.TemporaryDirectory() as scratch, running(Path(scratch)) as cluster:
        for repeat in range(REPEATS):
            client = Client(cluster.urls[0], cluster.token(f"Ada {repeat}"))
            quotes = quotes_in(client.import_word("Terms", file)[0].read().text)
            theirs = in_adeu(file, quotes)
            with timed("Retract: import, 50 edits and redline"):
                doc = client.import_word("Terms", file)[0]
                with timed("50 edits"), doc.run("Revise") as run:
                    run.edit(quotes)
                with timed("Redline"):
                    doc.export_word(since="original")
            with timed("adeu's redline as their reply"):
                reply = doc.import_reply(theirs, "Them", base="original")
            assert ([(it.outside, it.edits) for it in reply.runs], reply.not_applied) == ([("Kim", EDITS)], []), reply
            clauses = doc.outline().clauses
            with doc.run("Add") as run, timed("A new clause"):
                run.add_clause("Audit. Once a year.", before=clauses[len(clauses) // 2].name)
            for times in (1, 10):
                longer = repeated(file, times)
                with timed(f"Import, size {times}"):
                    doc = client.import_word("Terms", longer)[0]
                with timed(f"Export, size {times}"):
                    doc.export_word()
    for name, ms in TIMES.items():
        print(f"| {name} | {statistics.median(ms):.0f} ({min(ms):.0f} to {max(ms):.0f}) |")


if __name__ == "__main__":
    main(Path(sys.argv[1]).read_bytes())
