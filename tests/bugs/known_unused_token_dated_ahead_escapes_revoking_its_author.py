"""A token is made on a machine whose clock is an hour fast. Before its first use an admin revokes its author, and it works all the same.

In the control the token's date is right.
"""

# open: K35
# needs: cc

import os

from _operate import KEY, OPS, cli, cluster, end, fast_clock, mint, need, run
from _peers import call, ok

P = cluster()


def still_works(author: str, env: dict[str, str]) -> bool:
    ok(P[0], mint(author), "/me")
    token = run("token", "--key", KEY, "--author", author, "--kind", "person", env={**os.environ, **env}).stdout.strip()
    need(cli(P[0], OPS, "revoke", "--author", author).returncode == 0, "the revocation failed")
    return call(P[0], token, "/me")[0] != 401


need(not still_works("max", {}), "the control is wrong")
end("a revoked author's token works" if still_works("eve", fast_clock()) else "")
