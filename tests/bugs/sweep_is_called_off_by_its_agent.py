"""A person sweeps an agent while one machine is off, which alone has the agent's work in one document. The machine returns.
The agent, with a plain agent's token, undoes that sweep. It is refused where the sweep has been, but calls the sweep off
in the other document. The person's `resume` then says `complete`, and the agent's edit stands. Nor may the agent resume
the sweep there itself, and undo that as its own.
"""

from _cluster import cluster, settle, text
from _peers import call, new, ok, token, verdict, wait_for

P, BOB, BOT = cluster(3), token("bob"), token("bot", "agent")
(one, _), (two, _) = new(P[0], BOB, "Pay in 30 days."), new(P[0], BOB, "Pay in 30 days.")
edit = {"edits": [{"find": "30", "replace": "60"}]}
ok(P[0], BOT, one + "/edits", edit)
settle(P)
ok(P[2], BOT, two)
P[0].stop(), P[1].stop()
ok(P[2], BOT, two + "/edits", {**edit, "wait_ms": 0})
P[2].stop()
P[0].start(), P[1].start()
wait_for(lambda: call(P[0], BOB, one)[0] == 200, 60, "the two servers do not answer")
sweep = ok(P[0], BOB, "/sweeps", {"author": "bot"})["sweep"]
P[2].start()
settle(P)
statuses = [call(P[0], BOT, f"/sweeps/{sweep}/{step}", {})[0] for step in ("resume", "undo")]
print("the agent's resume and undo:", statuses)
resume = lambda: ok(P[0], BOB, f"/sweeps/{sweep}/resume", {"unsure": "take"})
wait_for(lambda: resume()["complete"], 60, "the sweep does not end")
resumed = resume()
print("resume:", resumed["complete"], [it["state"] for it in resumed["docs"]], text(P[0], one), text(P[0], two))
verdict(statuses != [403, 403] or "60" in text(P[0], two))
