"""One failed read, of bytes that are intact, erases a laptop's offline edits for good. Needs `cc`."""

# needs: cc

from _cluster import ADA, cli, edit, health, laptop, ready, safe, servers, start, terminate, text_or_error
from _faults import preload
from _peers import end, need, new, run, until

P = servers()
L, lee = laptop(9, "lee")
start([L], P[:1])
ready(L)
D, _ = new(P[0], ADA, "Pay in 30 days. Fee 10.")
need(cli(L, lee, "pin", D[6:]).returncode == 0, "no pin")
safe(P[0], 3)
terminate(*P)
need(until(lambda: health(L).get("reason") == "cut_off", 10), "the laptop is not offline")
need(
    [edit(L, lee, D, *pair, wait_ms=0)[0] for pair in (("30", "fortyfive"), ("10", "77"))] == [202, 202],
    "no offline edits",
)
terminate(L)
env = preload(
    "#include <errno.h>\n#include <string.h>\nssize_t pread64(int f, void *b, size_t n, off64_t at) { static int failed;"
    ' ssize_t r = syscall(SYS_pread64, f, b, n, at); if (r > 0 && r < 4096 && memmem(b, r, "fortyfive", 9) && !failed++) { errno = EIO; return -1; } return r; }'
)
start([L], P[:1], env=env)
until(lambda: health(L).get("peers"), 10)
print("offline:", text_or_error(L, D, lee, "?stale=true"))
print("verify:", run("verify", "--dir", L["dir"]).stdout.split("\n")[1])
WHOLE = "Pay in fortyfive days. Fee 77."
start(P, P)
ready(*P, L)
until(lambda: text_or_error(P[0], D) == WHOLE, 8)
terminate(L)
start([L], P[:1])
ready(L)
whole = until(lambda: text_or_error(P[0], D) == WHOLE, 5)
print(f"back online, and after a restart: laptop {text_or_error(L, D, lee)!r}, server {text_or_error(P[0], D)!r}")
end("" if whole else "both offline edits are gone")
