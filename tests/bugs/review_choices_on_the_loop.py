"""A revert with choices works them out on the event loop, where its dry run uses another thread."""

# needs: release

from _peers import confirmed, new, ok, token, up, verdict
from _probes import Watch

p = up()[0]
ada, ben, agent, LINES = token("ada"), token("ben"), token("drafter", "agent"), 20_000
LINE = "The fees are due" + " now and then" * 10 + ".\n"


def work(contested):
    doc, version = new(p, ada, LINE * LINES)
    made = {"version": version}
    for who, word in [(agent, "sums"), (ben, "dues")]:
        edits = [{"at": 4 + len(LINE) * n, "delete": 4, "insert": word} for n in range(LINES)]
        made = ok(p, who, doc + "/edits", {"base": made["version"], "edits": edits, "wait_ms": 60_000})
        if who == agent:
            run = made["run"]
    with Watch(p) as watch:
        confirmed(p, ada, doc + "/reverts", {"run": run, "contested": contested})
    print(f"{contested}: {watch}")
    return watch.work


verdict(work("original") > 3 * work("exact") + 0.1)
