"""One failed read makes `restore` replace a document by the backup's older one, and it exits 0. Needs `cc`."""

# needs: cc

from _cluster import ADA, edit, ready, safe, server, servers, start, terminate, text_or_error
from _faults import preload
from _peers import TMP, end, need, new, run

P = servers()
D, _ = new(P[0], ADA, "Pay in 30 days.")
safe(P[0], 3)
run("backup", "--dir", P[0]["dir"], TMP + "/older")
need(edit(P[0], ADA, D, "30", "45")[0] == 200, "not saved")
safe(P[0], 3)
run("backup", "--dir", P[1]["dir"], TMP + "/newer")
terminate(*P)
Q = [server(i) for i in (4, 5, 6)]
need(run("restore", "--dir", Q[0]["dir"], TMP + "/newer").returncode == 0, "no restore")
env = preload(
    '#include <errno.h>\n#include <stdio.h>\n#include <string.h>\nssize_t pread64(int f, void *b, size_t n, off64_t at) { static int failed; char l[40], p[400] = "";'
    ' sprintf(l, "/proc/self/fd/%d", f); readlink(l, p, 399); if (strstr(p, "/doc-") && !failed++) { errno = EIO; return -1; } return syscall(SYS_pread64, f, b, n, at); }'
)
result = run("restore", "--dir", Q[0]["dir"], TMP + "/older", env=env)
print("exit", result.returncode, (result.stdout + result.stderr).split("\n")[0])
run("found", "--dir", Q[0]["dir"])
start(Q, Q)
ready(*Q)
safe(Q[0], 3)
print(read := text_or_error(Q[0], D))
end("" if read == "Pay in 45 days." else "the restore took a saved edit away")
