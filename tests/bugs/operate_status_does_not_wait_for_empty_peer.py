"""`status --wait` does not wait for a server that is restarting, if that has no documents."""

import time

from _cluster import ADMIN, cli, servers, terminate
from _peers import end

P = servers()
terminate(P[2])
began = time.monotonic()
done = cli(P[0], ADMIN, "status", "--wait", "6")
end("" if time.monotonic() - began >= 6 and done.returncode == 3 else "it gave up at once")
