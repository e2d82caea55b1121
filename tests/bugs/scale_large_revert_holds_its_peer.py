"""Twelve lawyers make 300,000 scattered edits. A revert of one's 26,000 holds every replica's event loop for many seconds.
So do the keys that were on their way during a large restore."""

# needs: time, release, memory

from _cluster import ADA, servers
from _peers import call, end, need, new, ok, token
from _scale import dice, loop_cpu, prose

P, TEXT, LAWYERS, runs = servers(), prose(1_000_000), [token(f"l{n}") for n in range(12)], []
doc, base = new(P[0], ADA, TEXT)
original = base


def work_of(name, requests):
    """The most processor time that any replica's event loop takes, until all hold what the requests wrote."""
    before = [loop_cpu(p.process.pid) for p in P]
    for who, path, body in requests:
        status, reply = call(P[1], who, doc + path, body, timeout=400)
        need(status in (200, 202), f"{name} gave {status}")
    for p in P:
        call(p, ADA, f"{doc}?brief=true&wait_ms=60000&after={reply['version']}", timeout=400)
    work = max(loop_cpu(p.process.pid) - began for p, began in zip(P, before, strict=True))
    print(f"{name} took {work:.1f} s of an event loop", flush=True)
    return work, reply["version"]


for turn in range(150):
    places = sorted(dice.sample(range(len(TEXT)), 2000), reverse=True)
    edits = [{"at": at, "delete": 1, "insert": " a "} for at in places]
    made = ok(P[0], LAWYERS[turn % 12], doc + "/edits", {"base": base, "edits": edits, "wait_ms": 0})
    base, runs = made["version"], [*runs, made["run"]]
revert, base = work_of("the revert", [(ADA, "/reverts", {"run": runs[50]})])
restore, _ = work_of("the restore", [(ADA, "/edits", {"base": base, "edits": [{"restore": original}]})])
key = {"base": base, "edits": [{"at": 0, "insert": "x"}]}
keys, _ = work_of("twelve keys", [(lawyer, "/edits", key) for lawyer in LAWYERS])
end("a revert holds its peer" if max(revert, restore) > 6 or keys > restore else "")
