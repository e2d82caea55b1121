"""A token is made on a machine whose clock is four minutes fast, and an admin revokes its author. It works all the same, since no
server was shown it while its date was over five minutes ahead.

In the control the token's date is right.
"""

# open: K35
# needs: cc

import os

from _cluster import ADMIN, cli, servers
from _faults import fast_clock
from _peers import KEY, call, end, need, ok, run, token

P = servers()


def still_works(author: str, seconds: int) -> bool:
    ok(P[0], token(author), "/me")
    env = {**os.environ, **fast_clock(seconds)}
    tok = run("token", "--key", KEY, "--author", author, "--kind", "person", env=env).stdout.strip()
    need(cli(P[0], ADMIN, "revoke", "--author", author).returncode == 0, "the revocation failed")
    return call(P[0], tok, "/me")[0] != 401


need(not still_works("max", 0), "the control is wrong")
end("a revoked author's token works" if still_works("eve", 240) else "")
