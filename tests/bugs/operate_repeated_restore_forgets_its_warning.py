"""A `restore` that is repeated, as after a full disk, does not warn that it has documents only as of their move.

Neither does one that goes on with the remaining backups.
"""

import re

from _peers import TMP, end, need, run
from _staggered import N, old


def warned_of(name: str, files: list[str]) -> int:
    done = run("restore", "--dir", f"{TMP}/{name}", *files)
    need(done.returncode == 0, done.stderr)
    return int((re.findall(r"has (\d+) documents? only as of a move", done.stderr) or [0])[0])


said = [warned_of("again", old), warned_of("again", old), warned_of("parts", old[:1]), warned_of("parts", old[1:])]
end("" if said == [N] * 4 else f"restore warns of {said} documents")
