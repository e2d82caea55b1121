"""`retract export --to` cannot write its file, but the version is `sent`, so the repeated redline hides the change."""

import base64
import resource
import signal
import subprocess
from pathlib import Path

from _peers import TMP, R, verdict
from _word import ADA, Doc, P, control, lines, p, settled, word_file


def no_room():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))


def is_tracked(fails_first):
    doc = Doc(word_file(p("Pay in 30 days.")))
    doc.send()
    doc.replace("30", "45")
    file = Path(TMP, doc.made["id"] + ".docx")
    line = [R, "export", doc.made["id"], file, "--since", "sent", "--to", "Acme", "--url", P["url"], "--token", ADA]
    if fails_first:
        control(
            subprocess.run(line, preexec_fn=no_room, capture_output=True, check=False).returncode == 1
            and not file.exists()
        )
    control(subprocess.run(line, check=False).returncode == 0, "the export failed")
    rejected = lines(settled(base64.b64encode(file.read_bytes()), accept=False))
    print("with all changes rejected:", rejected)
    return rejected == ["Pay in 30 days."]


control(is_tracked(False))
verdict(not is_tracked(True))
