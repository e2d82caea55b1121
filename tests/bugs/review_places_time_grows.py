"""The time of `places` is the standing reverts times the later history in their lines."""

# open: scale-1
# needs: release, time, speed

from _peers import new, ok, token, up, verdict
from _scale import cpu, prose, rework

a = up()[0]
bot, rita, lawyer = token("bot", "agent"), token("rita"), token("lawyer")
doc, _ = new(a, rita, prose(4000))


def work_after(turns):
    for _ in range(turns):
        ok(a, rita, doc + "/reverts", {"run": rework(a, bot, doc, 20, 3)})
        rework(a, lawyer, doc, 30, 8)
    began = cpu(a)
    ok(a, rita, doc + "/places")
    return cpu(a) - began


few, many = work_after(25), work_after(75)
print(f"`places` takes {few:.2f} s of processor time after 25 reverts, and {many:.2f} s after 100")
verdict(many > 6 * few)
