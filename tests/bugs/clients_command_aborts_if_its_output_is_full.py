"""A command's output goes to a full disk. Its edit is saved, and it then panics and aborts, so a script takes the edit for failed.

`--control` sends the output to /dev/null."""

# open: clients-command-aborts-if-its-output-is-full

import resource
import subprocess
import sys

from _peers import R
from _user import Cases, Firm

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
firm, cases = Firm(), Cases()
doc = firm.new("Pay in 30 days.\n")
with open("/dev/null" if "--control" in sys.argv else "/dev/full", "w") as output:
    line = [R, "edit", doc[6:], "30", "45", "--url", firm.urls[0], "--token", firm.lawyer]
    ran = subprocess.run(line, stdout=output, stderr=subprocess.PIPE, text=True, check=False)
cases.check(
    "the exit code, and the text", (ran.returncode, firm.text(doc), ran.stderr[:150]), ran.returncode in (0, 1, 3)
)
cases.end()
