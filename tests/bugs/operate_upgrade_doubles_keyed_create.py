"""A keyed create that release 099a588 took, and that is sent again after the upgrade, doubles the whole document.

The two copies are one only if they are the same change, so each import here must have the name that 099a588 gave it.
An agent's document has since got an ID of its own.
"""

from _cluster import ADA, servers
from _peers import end, ok, token

TEXT = "1. Fees. Pay $250,000 in 30 days.\n\n2. Law. Ohio’s.\n"
PEER, wrong = servers()[0], []
for tok, more, released in [
    (ADA, {}, ("144cd87de53d8432b5fd7a42d5ff4f1c", "ae2f8d99fb2a388e")),
    (
        ADA,
        {"key": "matter-18", "authors": ["ben", "ada"], "replicas": 5},
        ("c7fa304a0a653be241e2fbdc8983c26c", "c763b4bd76dbb1ab"),
    ),
    (token("bot", "agent"), {"text": ""}, ("22263232879b0702a7e4541390e3a097", "0a3c8db55a3b256e")),
]:
    doc = ok(PEER, tok, "/docs", {"title": "Terms", "text": TEXT, "key": "matter-17", **more})["id"]
    runs = [run["run"] for run in ok(PEER, tok, f"/docs/{doc}/runs")["runs"]]
    if (doc, *runs) != released:
        wrong.append((doc, *runs))
end(f"the imports are {wrong}" if wrong else "")
