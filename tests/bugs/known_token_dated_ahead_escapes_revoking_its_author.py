"""A token is made on a machine whose clock is an hour fast, and is used. The servers restart, and an admin revokes all of its author's tokens.
That succeeds and is saved, and the token still reads and writes. In the control the token's date is right.
"""

# needs: cc

import os
import time

from _cluster import ADA, ADMIN, cli, edit, ready, safe, servers, start, terminate
from _faults import fast_clock
from _peers import KEY, call, end, need, new, run

P = servers()


def still_works(author, env):
    token = run("token", "--key", KEY, "--author", author, "--kind", "person", env={**os.environ, **env}).stdout.strip()
    doc, _ = new(P[0], ADA, "Pay in 30 days.")
    need(edit(P[0], token, doc, "30", "60")[0] == 200, "the token does not work")
    for p in P:
        terminate(p)
        start([p], P)
        ready(*P)
        safe(P[0], 3)
    result = cli(P[0], ADMIN, "revoke", "--author", author)
    time.sleep(2)
    answers = call(P[0], token, doc)[0], edit(P[0], token, doc, "60", "90")[0]
    print(
        f"revoke: exit {result.returncode}, {(result.stdout + result.stderr).strip()!r}; a read and an edit: {answers}"
    )
    return result.returncode == 0 and answers != (401, 401)


need(not still_works("max", {}), "the control is wrong")
end("a revoked author's token works" if still_works("eve", fast_clock()) else "")
