"""An admin repeats a wall, a disabling or a removal while an office is cut off. What the owner did there in between then stands.

The first reply names that office as `unconfirmed`, so it is natural to try again. In the controls each is sent once.
"""

from _ousted import Case, faults
from _peers import end

WALL, MEMBERS = "/matters/{m}/walls", "/matters/{m}/members"


def cases(times: str) -> list[Case]:
    wall, disable, remove = (f"{deed}-{times}" for deed in ("walled", "disabled", "removed"))
    calls: dict[str, tuple[str, dict[str, object]]] = {
        wall: (WALL, {"author": wall, "walled": True}),
        disable: ("/users/{name}/disable", {"disabled": True}),
        remove: (MEMBERS, {"members": {remove: None}}),
    }
    return [Case(name, [it], [it] * (times == "twice")) for name, it in calls.items()]


lowered = Case("lowered", [(MEMBERS, {"members": {"lowered": "view"}})], [(MEMBERS, {"members": {"lowered": None}})])
end(faults(cases("once"), [*cases("twice"), lowered]))
