"""A restore that lacks the backups of the documents' homes gives the copies from before their move, and does not say so."""

import re

from _peers import TMP, end, need, run
from _staggered import NEW, N, back_up, old


def warned_of(name, files):
    done = run("restore", "--dir", f"{TMP}/{name}", *files)
    need(done.returncode == 0, done.stderr)
    return int((re.findall(r"has (\d+) documents? only as of a move", done.stderr) or [0])[0])


new = back_up(NEW, "late")
# The last goes into a folder that has the current copies already.
said = [warned_of("old", old), warned_of("a", old + new), warned_of("b", new + old), warned_of("b", old)]
end("" if said == [N, 0, 0, 0] else f"restore warns of {said} documents")
