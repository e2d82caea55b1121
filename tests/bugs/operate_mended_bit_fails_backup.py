"""One flipped bit in a log is mended, and `status` says Safe. Every later `backup` of that peer still exits with 1 and says that it
is partial, though it is whole, and `verify` calls the folder damaged. CONTROL=1 flips nothing.
"""

import os
import time

from _cluster import ADA, edit, safe, servers, start, terminate, text_or_error
from _peers import TMP, end, need, new, run

P = servers()
D, _ = new(P[0], ADA, "Pay in 30 days.")
edit(P[0], ADA, D, "30", "sixtyish")
safe(P[0], 3)
terminate(P[0])
with open(P[0]["dir"] + "/log-0000000001", "r+b") as log:
    log.seek(need(log.read().find(b"sixtyish") + 1, "the edit is not in the log") - 1)
    log.write(b"s" if os.environ.get("CONTROL") else b"r")
for _ in range(2):
    start(P[:1], P)
    safe(P[0], 3)
    need("sixtyish" in text_or_error(P[0], D), "not mended")
    time.sleep(3)
    terminate(P[0])
done = [run("backup", "--dir", P[0]["dir"], TMP + "/backup"), run("verify", "--dir", P[0]["dir"])]
[print(it.returncode, it.stdout, it.stderr) for it in done]
end("backup and verify fail on a mended folder" if any(it.returncode for it in done) else "")
