"""A user is disabled, and their online laptop still serves its pin and takes edits.

In the control a wall takes the place of the disabling. A revocation of their name has to stop it too.
"""

from _cluster import ADA, ADMIN, cli, edit, laptop, ready, servers, start
from _peers import call, end, need, new, ok, token, until

P = servers()
p = P[0]


def serves_on(number: int, name: str, way: str) -> bool:
    person = token(name)
    ok(p, person, "/me")
    matter = ok(p, ADA, "/matters", {"name": name, "members": {name: "edit"}})["matter"]
    doc = new(p, ADA, "SECRET 30", matter=matter)[0]
    agent = ok(p, person, "/tokens", {"name": "Claude"})["token"]
    own, owner = laptop(number, name)
    start([own], P)
    ready(own)
    need(cli(own, owner, "pin", doc.removeprefix("/docs/")).returncode == 0, "the pin failed")
    if way == "revoke":
        ok(p, ADMIN, "/tokens/revoke", {"author": name})
    elif way == "wall":
        ok(p, ADMIN, f"/matters/{matter}/walls", {"author": name, "walled": True})
    else:
        ok(p, ADMIN, f"/users/{name}/disable", {"disabled": True})
    has_stopped = until(lambda: all(call(own, each, doc)[0] != 200 for each in (owner, person, agent)), 20)
    return not has_stopped or 200 <= edit(own, agent, doc, "30", "1", wait_ms=300)[0] < 300


need(not serves_on(8, "max", "wall"), "the control is wrong")
ways = [way for number, way in [(9, "disable"), (7, "revoke")] if serves_on(number, f"bob{number}", way)]
end(f"the laptop serves on after {ways}" if ways else "")
