"""After one failed write, `restore` writes nothing more, yet says "Restored N documents" for every later backup. Needs
`cc`.
"""

# needs: cc

import re
import time

from _cluster import ADA, safe, servers, terminate
from _faults import preload
from _peers import TMP, end, need, new, run

P = servers((1, 2, 3, 4, 5, 6))
[new(P[5], ADA, f"Pay in {n} days.") for n in range(30)]
safe(P[0], 6)
time.sleep(3)
files = [p["dir"] + ".backup" for p in P]
[need(run("backup", "--dir", p["dir"], f).returncode == 0, "no backup") for p, f in zip(P, files, strict=False)]
terminate(*P)
count = lambda folder: int(re.search(r"\d+", run("verify", "--dir", folder).stdout or "0")[0])
need(
    run("restore", "--dir", TMP + "/good", *files).returncode == 0 and count(TMP + "/good") == 30,
    "a plain restore does not work",
)
env = preload(
    "#include <errno.h>\n#include <fcntl.h>\n#include <string.h>\nint rename(const char *a, const char *b) { static int n;"
    ' if (strstr(b, "/doc-") && ++n == 3) { errno = ENOSPC; return -1; } return syscall(SYS_renameat, AT_FDCWD, a, AT_FDCWD, b); }'
)
first = run("restore", "--dir", TMP + "/new", *files, env=env)
print(first.stdout + first.stderr, end="")
# The operator frees space, and repeats each backup that was not reported as restored.
again = [f for f in files if not any(line.startswith("Restored") and f in line for line in first.stdout.splitlines())]
if again:
    print("again:", run("restore", "--dir", TMP + "/new", *again).stdout.split("\n")[0])
print("the folder holds", held := count(TMP + "/new"), "of 30 documents")
end("" if held == 30 else "every backup was reported as restored, and documents are missing")
