"""A token is made on a machine whose clock is an hour fast. Before its first use an admin revokes its author, and it works all the same.

In the control the token's date is right. Tokens that are made after a revocation must work, also on the fast machine if it revoked.
"""

# needs: cc

import os

from _cluster import ADMIN, cli, servers
from _faults import fast_clock
from _peers import KEY, call, end, need, ok, run, token

P = servers()


def still_works(author: str, env: dict[str, str]) -> bool:
    ok(P[0], token(author), "/me")
    tok = run("token", "--key", KEY, "--author", author, "--kind", "person", env={**os.environ, **env}).stdout.strip()
    need(cli(P[0], ADMIN, "revoke", "--author", author).returncode == 0, "the revocation failed")
    return call(P[0], tok, "/me")[0] != 401


def is_let_in_again(author: str, env: dict[str, str]) -> bool:
    ok(P[0], token(author), "/me")
    need(
        run("revoke", "--author", author, "--url", P[0]["url"], "--token", ADMIN, env={**os.environ, **env}).returncode
        == 0,
        "the revocation failed",
    )
    tok = run("token", "--key", KEY, "--author", author, "--kind", "person", env={**os.environ, **env}).stdout.strip()
    return all(call(p, tok, "/me")[0] == 200 for p in P)


need(not still_works("max", {}), "the control is wrong")
if not is_let_in_again("ann", {}) or not is_let_in_again("bob", fast_clock()):
    end("a new token is refused")
end("a revoked author's token works" if still_works("eve", fast_clock()) else "")
