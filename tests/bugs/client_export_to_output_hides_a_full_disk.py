"""`retract export DOC - > FILE` exits 0 although the text's last line found no room."""

import resource
import signal
import subprocess
from pathlib import Path

from _peers import TMP, R, give_up, new, token, up, verdict

peer, ada = up()[0], token("ada")
TEXT = "Pay in 30 days.\n" * 255 + "The cap is 500000000 pounds."


def one_block():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))


def is_honest(text):
    file = Path(TMP, "out.txt")
    line = [R, "export", new(peer, ada, text)[0][6:], "-", "--url", peer["url"], "--token", ada]
    with file.open("w") as out:
        code = subprocess.run(line, stdout=out, stderr=subprocess.PIPE, preexec_fn=one_block, check=False).returncode
    print("exit", code, repr(file.read_text()[-20:]))
    return code != 0 or file.read_text() == text


if not is_honest(TEXT + "\n"):
    give_up("the control is wrong")
verdict(not is_honest(TEXT))
