"""Clients count peers where they mean machines, so the ten peers of one cut-off machine use up their tries.

The two other machines are well. Each client has every peer's URL, machine by machine.
"""

import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from _cluster import Peer, cut, settle
from _peers import R, call, new, ok, token, wait_for
from _user import Cases, Mcp, python_client, quote

own, others = [Peer("m0") for _ in range(10)], [Peer("m1"), Peer("m2")]
for i, p in enumerate(own + others):
    machine, p.name, p.join = p.name, f"{p.name}-{i}", own[:1] + others
    p.dir += f"-{i}"
    p.start(machine=machine)
settle(own + others, 120)
urls, ada, cases, retract = [p["url"] for p in own + others], token("ada"), Cases(), python_client()
docs = [new(others[0], ada, "Pay in 30 days.\n")[0] for _ in range(4)]
settle(own + others, 120)
cut(own, others)
wait_for(lambda: not any(call(p, "", "/health")[1].get("ready") for p in own), 30, "nobody noticed the cut")
edits = [ok(others[0], ada, doc + "/edits", {"edits": [quote("30", "60")]}) for doc in docs[:3]]
wait_for(lambda: all(edit["saved"] for edit in edits), 0, "the other two cannot save")


def command(*words: str) -> bool:
    return not subprocess.run([R, *words, "--url", ",".join(urls), "--token", ada], check=False).returncode


def python_reads() -> bool:
    return retract.Client(urls, ada).document(docs[0][6:]).read(at=edits[0]["version"]).text == "Pay in 60 days.\n"


def outcome(attempt: Callable[[], bool]) -> object:
    try:
        return attempt()
    except retract.RetractError as error:
        return error


attempts = {
    "Python's read": python_reads,
    "retract revert": lambda: command("revert", docs[1][6:], edits[1]["run"]),
    "MCP's revert": lambda: Mcp(urls, ada).tool("revert", docs[2], run=edits[2]["run"]).get("saved"),
    "retract edit": lambda: command("edit", docs[3][6:], "30", "45"),
}
with ThreadPoolExecutor() as threads:
    for name, result in zip(attempts, threads.map(outcome, attempts.values()), strict=True):
        cases.check(name, result, result is True)
cases.end()
