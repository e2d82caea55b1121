"""`retract settle` and the Python client's `settle` delete words that a colleague typed after the reviewer read the place.
Neither can send `previewed`.
"""

import re
import subprocess

from _peers import R, call, give_up
from _user import Cases, Firm, python_client, quote

retract = python_client()
firm, cases = Firm(), Cases()


def command(*words):
    line = [R, *words, "--url", firm.urls[0], "--token", firm.reviewer]
    return subprocess.run(line, text=True, capture_output=True, check=False)


def by_command(doc, action):
    listed = command("places", doc).stdout
    name = re.search(r"^([0-9a-f]{6})  ", listed, re.MULTILINE) or give_up(listed)
    return lambda: command("settle", doc, name[1], action).stdout


def by_python(doc, action):
    handle = retract.Client(firm.urls, firm.reviewer).document(doc)
    spot = handle.places().spots[0]

    def settle():
        try:
            return handle.settle(spot, action).saved
        except retract.Refused as refusal:
            return refusal.code

    return settle


def by_http(doc, action):
    seen = call(firm.peer, firm.reviewer, f"/docs/{doc}/places")[1]
    body = {"action": action, "whole_spot": True, "previewed": seen["version"]}
    return lambda: call(firm.peer, firm.reviewer, f"/docs/{doc}/places/{seen['spots'][0]['ids'][0]}/settle", body)[0]


for name, read in [("control, HTTP with previewed", by_http), ("command", by_command), ("Python", by_python)]:
    for action in ("restore", "remove"):
        path = firm.new("1. Fees. Pay on the invoice date.\n2. Law. Ohio.\n")
        run = firm.edit(path, quote("the invoice date", "receipt of a correct invoice"))["run"]
        firm.edit(path, quote("correct", "valid"), who=firm.lawyer)
        firm.revert(path, run)[0] == 200 or give_up("the revert")
        settle = read(path.split("/")[-1], action)
        firm.type(path, "valid", 0, " and undisputed")
        said = settle()
        cases.check(f"{name}, {action}", (said, firm.text(path)), "and undisputed" in firm.text(path))
cases.end()
