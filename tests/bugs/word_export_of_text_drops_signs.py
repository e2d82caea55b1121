"""A .txt file is imported and exported as Word with the commands. Signs and words of the contract are missing from the file, with
no warning. The control has the same lines with other signs."""

import base64
import subprocess
from pathlib import Path

from _peers import TMP, R, verdict
from _word import ADA, P, control, lines


def is_whole(name, wanted):
    def run(*words):
        done = subprocess.run(
            [R, *words],
            cwd=TMP,
            env={"RETRACT_URL": P["url"], "RETRACT_TOKEN": ADA},
            capture_output=True,
            text=True,
            check=False,
        )
        control(done.returncode == 0, done.stderr)
        return done.stdout + done.stderr

    Path(TMP, name + ".txt").write_text("\n\n".join(wanted) + "\n")
    run("import", name + ".txt", "--title", name)
    said = run("export", name, name + ".docx")
    got = lines(base64.b64encode(Path(TMP, name + ".docx").read_bytes()))
    print(said.strip(), *(f"{old!r} -> {new!r}" for old, new in zip(wanted, got, strict=False)), sep="\n  ")
    return got == wanted


control(is_whole("Plain", ["See Section 4(b).", "The crate is 2x3x4 feet.", "On the ___th day of 20___ at noon."]))
SIGNS = [
    "See Section [4](b).",
    "The crate is 2*3*4 feet, as L*W*H.",
    "On the __th day of 20__ at noon.",
    "Dated __/__/20__",
    'It pays [$500]("Fee").',
    "> 5% late: no bonus",
    r"Keep it in \\files\deals\_final.",
]
verdict(not is_whole("Signs", SIGNS))
