"""A sweep of all an author's work is begun on a server whose clock is slow, while that is cut off. Sent again or resumed
after the heal, it says `complete`, and leaves work that was saved before it.
"""

# needs: cc

from _cluster import cluster, cut, heal, settle, text
from _faults import preload
from _peers import call, new, ok, token, verdict, wait_for

SLOW = preload(
    "#include <time.h>\nint clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
    " if (c == CLOCK_REALTIME) t->tv_sec -= 3600; return r; }"
)
P, ADA, wrong = cluster(3, env=SLOW), token("ada"), False
for how in ("key", "resume"):
    cut(P[:1], P[1:])
    doc, _ = new(P[1], ADA, "Pay in 30 days.")
    edit = {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 60_000}
    wait_for(lambda: ok(P[1], token(how, "agent"), doc + "/edits", edit)["saved"], 0, "the edit is not saved")
    request = {"author": how, "wait_ms": 300, **({"key": "once"} if how == "key" else {})}
    name = wait_for(lambda: call(P[0], ADA, "/sweeps", request)[1].get("sweep"), 60, "no sweep")
    heal()
    settle(P, 120)
    again = ("/sweeps", request) if how == "key" else (f"/sweeps/{name}/resume", {})
    if not (state := call(P[1], ADA, *again)[1]).get("complete"):
        wrong |= [len(it["unsure"]) for it in state["docs"]] != [1]
        call(P[1], ADA, f"/sweeps/{name}/resume", {"unsure": "take"})
    wait_for(lambda: call(P[1], ADA, *again)[1].get("complete"), 120, "the sweep does not end")
    settle(P, 120)
    print(how, "- complete, and the text is:", now := text(P[1], doc))
    wrong |= now != "Pay in 30 days."
verdict(wrong)
