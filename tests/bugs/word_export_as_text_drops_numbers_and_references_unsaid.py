"""`retract export DOC out.txt` of a Word contract writes no clause numbers, and U+FFFC for each cross-reference. It exits with 0
and says nothing of that. In the control the numbers are typed."""

import subprocess
import sys
from pathlib import Path

from _peers import TMP, R, verdict
from _word import ADA, Doc, P, bookmark, clause, control, field, p, word_file


def is_right(trigger):
    automatic = (
        clause(bookmark("_Ref1", "Buyer pays.")),
        clause("Subject to clause ", field(r"REF _Ref1 \r \h", "1"), ", Seller ships."),
    )
    doc = Doc(
        word_file(*(automatic if trigger else map(p, ["1. Buyer pays.", "2. Subject to clause 1, Seller ships."])))
    )
    out = Path(TMP, doc.made["id"] + ".txt")
    flags = ["--url", P["url"], "--token", ADA]
    done = subprocess.run([R, "export", doc.made["id"], out, *flags], capture_output=True, text=True, check=False)
    if done.returncode:
        return trigger
    text, said = out.read_text(encoding="utf-8"), (done.stdout + done.stderr).replace(str(out), "FILE")
    print(repr(text), "| it says:", said.strip())
    return "2. Subject to clause 1," in text or "number" in said or "warning" in said


control(is_right(False))
verdict(not is_right("--control" not in sys.argv))
