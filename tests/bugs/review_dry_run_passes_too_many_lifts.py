"""Taking back an author who has made very many reverts is refused, yet its dry run answers 200."""

# needs: release, time

from _peers import call, new, ok, token, up, verdict

P = up()[0]
ADA, BOT = token("ada"), token("bot", "agent", "--reviewer")
doc, _ = new(P, ADA, "Pay.\n")
for _ in range(17_000):
    run = ok(P, ADA, doc + "/runs", {"label": "work", "wait_ms": 0})["run"]
    ok(P, BOT, doc + "/reverts", {"run": run, "wait_ms": 0})
request = {"author": "bot", "reason": "x" * 1000}
dry, real = call(P, ADA, doc + "/reverts", {**request, "dry_run": True})[0], call(P, ADA, doc + "/reverts", request)[0]
print("dry run:", dry, "revert:", real)
verdict((dry, real) != (200, 200))
