"""A server of the last release cancels a saved restore that a revert on an upgraded one has left, so a fee of 100 becomes 900.

Ada restores a version in her open run, which takes Bob's 900 back. A reviewer then takes back her work `until` a time before that.
"""
# needs: last

import signal
import time

from _cluster import cluster, settle, text
from _peers import LAST, new, ok, token, until, verdict

ADA, BOB, RAE = token("ada"), token("bob"), token("rae")
upgraded, _, old = P = cluster()
old.stop(signal.SIGTERM)
old.binary = LAST
old.start()
settle(P)

doc, _ = new(upgraded, BOB, "The fee is 100.\n\nThe term is one year.\n")


def edit(who: str, find: str, replace: str, **more: str) -> str:
    return str(ok(upgraded, who, doc + "/edits", {"edits": [{"find": find, "replace": replace}], **more})["run"])


run = edit(ADA, "one year", "two years", run=ok(upgraded, ADA, doc + "/runs", {"label": "Tidy up"})["run"])
agreed = ok(upgraded, ADA, doc)["version"]
time.sleep(0.2)
before_ms = int(time.time() * 1000)
time.sleep(0.2)
ok(upgraded, BOB, f"{doc}/runs/{edit(BOB, '100', '900')}/close", {})
ok(
    upgraded,
    ADA,
    doc + "/edits",
    {"run": run, "base": ok(upgraded, ADA, doc)["version"], "edits": [{"restore": agreed}]},
)
ok(upgraded, RAE, doc + "/reverts", {"author": "ada", "until": before_ms})
# It looks at a revert in the step in which it takes that.
until(lambda: "one year" in text(old, doc), 30)
print(repr(text(old, doc)))
verdict(text(old, doc) != "The fee is 100.\n\nThe term is one year.\n")
