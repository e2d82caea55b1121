"""A precedent that is a Word template (.dotx) is imported. Its export is named .docx but keeps the template's content type,
which Word is reported to refuse as damaged. The control is a .docx."""

import base64
import itertools
import re
import subprocess
import sys
from pathlib import Path

from _peers import TMP, R, verdict
from _word import ADA, P, altered, control, p, parts, word_file

COUNT = itertools.count()


def command(*words):
    return subprocess.run([R, *words, "--url", P["url"], "--token", ADA], capture_output=True, text=True, check=False)


def is_right(trigger):
    title, docx = f"precedent{next(COUNT)}", word_file(p("Buyer pays within 30 days."))
    docx = altered(docx, ("document.main+xml", "template.main+xml")) if trigger else docx
    source, sent = Path(TMP, title + (".dotx" if trigger else ".docx")), Path(TMP, title + "-sent.docx")
    source.write_bytes(base64.b64decode(docx))
    if command("import", str(source), "--title", title).returncode:
        return trigger
    control(command("export", title, str(sent), "--to", "Acme").returncode == 0, "no export")
    kind = re.search(r"(\w+)\.main\+xml", parts(base64.b64encode(sent.read_bytes()))["[Content_Types].xml"])[1]
    print(source.suffix, "goes out as a .docx of the type", kind)
    return kind == "document"


control(is_right(False))
verdict(not is_right("--control" not in sys.argv))
