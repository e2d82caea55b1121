"""A command's output goes to a full disk. Its edit is saved, and it then panics and aborts, so a script takes the edit for failed.

`--control` sends the output to /dev/null."""

import resource
import subprocess
import sys

from _peers import KEY, R
from _user import Cases, Firm

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
firm, cases = Firm(), Cases()
doc = firm.new("Pay in 30 days.\n")
is_control, where = "--control" in sys.argv, ["--url", firm.urls[0], "--token", firm.lawyer]
with open("/dev/null" if is_control else "/dev/full", "w") as full:
    for words, errors in [
        (["edit", doc[6:], "30", "45", *where], subprocess.PIPE),
        (["edit", doc[6:], "Pay", "Settle", "--json", *where], full),
        (["print", doc[6:], *where], subprocess.PIPE),
        (["token", "--key", KEY, "--author", "Kim", "--kind", "person"], full),
    ]:
        ran = subprocess.run([R, *words], stdout=full, stderr=errors, text=True, check=False)
        cases.check(
            f"the exit code of {words[0]}", (ran.returncode, ran.stderr), ran.returncode == (0 if is_control else 3)
        )
    ran = subprocess.run([R, "edit", doc[6:], "none", "", *where], stdout=full, stderr=full, check=False)
    cases.check("the exit code of a refusal", ran.returncode, ran.returncode == 1)
cases.check("the text", firm.text(doc), firm.text(doc) == "Settle in 45 days.\n")
cases.end()
