"""A guest's token for one hour makes an agent's for 30 days, which outlives the revocation of the guest's.

In the control the name is revoked.
"""

import time

from _cluster import ADA, ADMIN, servers
from _peers import call, end, need, new, ok, token

p = servers()[0]
doc = new(p, ADA, "Plan.")[0]


def outcome(name: str, by_name: bool) -> tuple[bool, float]:
    """Whether the agent reads on, and the hours that its token was given."""
    guest = token(name, "person", "--expires", "1h", "--doc", doc.removeprefix("/docs/"))
    made = ok(p, guest, "/tokens", {"name": "c", "hours": 720})
    need(call(p, made["token"], doc)[0] == 200, "the agent cannot read")
    ok(p, ADMIN, "/tokens/revoke", {"author": name} if by_name else {"token": guest})
    need(call(p, guest, doc)[0] == 401, "the guest was not revoked")
    return call(p, made["token"], doc)[0] == 200, (made["expires_ms"] / 1e3 - time.time()) / 3600


need(not outcome("max", True)[0], "the control is wrong")
reads_on, hours = outcome("guest", False)
end(f"reads on: {reads_on}; lasts {hours:.0f} hours" if reads_on or hours > 1.01 else "")
