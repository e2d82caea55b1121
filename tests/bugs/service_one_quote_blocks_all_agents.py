"""One quote of blanks is searched for in quadratic time, also after its client has gone, and every other agent's quote
waits behind it.
"""

# needs: release

import time

from _peers import call, new, ok, token, up, verdict

p = up()[0]
ada, first, second = token("ada"), token("first", "agent"), token("second", "agent")
terms, _ = new(p, ada, "Pay within 30 days.\n" + "Some other words.\n" * 2_000)
blank, _ = new(p, first, "a" + " " * 2_000_000 + "b")
ok(p, second, terms + "/edits", {"edits": [{"find": "30", "replace": "45"}]})
status, _ = call(p, first, blank + "/edits", {"edits": [{"find": " " * 200_000, "replace": ""}]}, timeout=3)
print("the first agent's quote:", status or "no answer in 3 s, so it hangs up")
began = time.time()
status, _ = call(p, second, terms + "/edits", {"edits": [{"find": "45", "replace": "60"}]}, timeout=30)
print(f"another agent's quote in another document: {status or 'no answer'} after {time.time() - began:.1f} s")
verdict(status != 200)
