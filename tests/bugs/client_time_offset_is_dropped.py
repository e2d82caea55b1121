"""Times on the command line that select other runs than they say."""

import os
import subprocess
import time

from _peers import R
from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
doc = firm.new("Pay in 30 days.\n")
firm.edit(doc, quote("30", "60"))
now = time.time()
# A zone in which it is about noon, so that no time below is on another day.
east = 12 - time.gmtime(now).tm_hour


def command(*words):
    line = [R, *words, "--url", firm.urls[0], "--token", firm.reviewer]
    return subprocess.run(line, text=True, capture_output=True, check=False, env={**os.environ, "TZ": f"XXX{-east}"})


def selects(name, wanted, *flags):
    done = command("revert", doc[6:], "--author", "drafter", "--dry-run", *flags)
    said = (flags, done.returncode, done.stdout.strip().split("\n")[-1][:50])
    cases.check(name, said, done.returncode == 0 and ("take back 1 change" in done.stdout) == wanted)


def spelt(form, ahead, offset):
    return time.strftime(form, time.gmtime(now + ahead + 3600 * offset)) + f"{offset:+03}:00"


selects("control, an hour from now, with its date", False, "--since", spelt("%Y-%m-%dT%H:%M", 3600, east - 5))
selects("an hour from now, in an office five hours west", False, "--since", spelt("%H:%M", 3600, east - 5))
selects("an hour ago, in an office five hours east", True, "--since", spelt("%H:%M", -3600, east + 5))
for flag, form in [("--since", "from"), ("--until", "up to")]:
    said = command("revert", doc[6:], "--author", "drafter", "--dry-run", flag, "2020-01-04 9:30").stderr
    cases.check(f"{flag} says what it understood", said, f"{form} 2020-01-04 09:30:00{east:+03}:00" in said)
said = command("revert", doc[6:], "--author", "drafter", "--dry-run", "--since", "23:00").stderr
cases.check("a time that is yet to come", said, "in the future" in said)
cases.end()
