"""The processor time of a report grows faster than the number of its contested places."""

# open, shows sometimes: R11
# needs: release, time

import random

from _peers import new, ok, token, up, verdict
from _scale import cpu

a = up(1)[0]
bot, rita, lawyer = token("bot", "agent"), token("rita"), token("lawyer")
dice = random.Random(1)


def letters(count):
    return "".join(dice.choice("aeiou") for _ in range(count))


def work_for(places):
    """A lawyer has typed ten times in each of an agent's words."""
    doc, base = new(a, rita, "".join(f"The {letters(8)} shall mend it.\n" for _ in range(places)), wait_ms=0)
    width, runs = len("The 12345678 shall mend it.\n"), []
    for who, offset, delete, insert in [(bot, 19, 4, 4)] + [(lawyer, 21, turn % 2, 1) for turn in range(10)]:
        edits = [{"at": i * width + offset, "delete": delete, "insert": letters(insert)} for i in range(places)][::-1]
        width += insert - delete
        runs.append(ok(a, who, doc + "/runs", {"label": "x", "wait_ms": 0})["run"])
        for i in range(0, places, 200):
            body = {"run": runs[-1], "base": base, "edits": edits[i : i + 200], "wait_ms": 0}
            base = ok(a, who, doc + "/edits", body)["version"]
        ok(a, who, f"{doc}/runs/{runs[-1]}/close", {"wait_ms": 0})
    revert = ok(a, rita, doc + "/reverts", {"run": runs[0], "wait_ms": 0})["revert"]
    began = cpu(a)
    ok(a, rita, f"{doc}/reverts/{revert}")
    return cpu(a) - began


few, many = work_for(250), work_for(1000)
print(f"a report takes {few:.2f} s of processor time for 250 places, and {many:.2f} s for 1,000")
verdict(many > 6 * few)
