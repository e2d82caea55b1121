"""A server whose clock has fallen back to 1970 refuses every link, as if it had the wrong key. Needs `cc`."""

# needs: cc

import time

from _cluster import ADA, health, servers, start, terminate, text_or_error
from _faults import preload
from _peers import end, new, until

P = servers()
D, _ = new(P[0], ADA, "Pay in 30 days.")
terminate(P[2])
env = preload(
    "#include <time.h>\nint clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
    " if (c == CLOCK_REALTIME) t->tv_sec -= %d; return r; }" % (time.time() - 3600)
)
start(P[2:], P, env=env)
is_ready = until(lambda: health(P[2]).get("ready"), 10)
print("health:", health(P[2]), "\nread:", read := text_or_error(P[2], D))
print("log:", open(P[2]["dir"] + ".log").readlines()[-1].strip()[:260])
end("" if is_ready and read == "Pay in 30 days." else "the wrong clock has cut the server off")
