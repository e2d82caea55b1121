"""With no fault at all, an agent that keeps writing edits of over 16 KiB cannot be reverted from another replica: 409
missing_changes.
"""

# needs: release

import time

from _cluster import ADA, offices_apart
from _peers import call, end, need, new, ok, token
from _writers import rewrite_on

P = offices_apart(0.08)
bot = token("bot", "agent")
wrong = []
for size in 10_000, 20_000:  # the first shows that the set-up is sound
    D, _ = new(P[0], ADA, "Pay 30 days.")
    run = ok(P[0], bot, D + "/runs", {"label": "Rewrite"})
    counts = [rewrite_on(P[0], bot, D, run["version"], size, run=run["run"]) for _ in range(3)]
    time.sleep(2)
    need(all(it.get(200) for it in counts), "the agent saves nothing")
    for selection in {"run": run["run"]}, {"author": "bot"}:
        began = time.time()
        code, reply = call(P[1], ADA, D + "/reverts", selection)
        print(
            f"edits of {size} characters, revert by {next(iter(selection))}: {code} after {time.time() - began:.1f} s",
            reply.get("error", ""),
        )
        if code == 200:
            break
        wrong.append(next(iter(selection)))
end(wrong and f"the revert by {' and by '.join(wrong)} was refused, with every peer up and linked")
