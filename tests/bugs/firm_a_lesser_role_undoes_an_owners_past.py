"""A former owner is let back in as a viewer. Her honest move is then undone, and her honest edits are marked.

The matter had been narrowed from `group:*` to named members before she made them. Once a server gets an empty disk, her
grants are taken back too. In the control she gets no new role.
"""

import time

from _cluster import ADMIN, edit, safe, servers
from _peers import call, end, need, new, ok, token, until

p, _, third = servers()


def faults(name: str, comes_back: bool) -> list[str]:
    ada, max_, bob, lee = (token(who + name) for who in ("ada", "max", "bob", "lee"))
    for tok in (ada, max_, bob, lee):
        ok(p, tok, "/me")
    first = {"group:*": "edit", "lee" + name: "view"}
    heron = ok(p, ada, "/matters", {"name": "Heron" + name, "members": first})["matter"]
    secret = ok(p, ada, "/matters", {"name": "Secret" + name})["matter"]

    def members(by: str, changes: dict[str, str | None]) -> None:
        ok(p, by, f"/matters/{heron}/members", {"members": changes})
        time.sleep(1.5)  # Dates that are closer count as a race.

    terms, price = (new(p, ada, text, matter=heron)[0] for text in ("Pay in 30 days.", "The price is 5."))
    members(ada, {"group:*": None})
    members(ada, {"max" + name: "own", "bob" + name: "edit"})
    need(edit(p, ada, terms, "30", "45")[0] == 200, "the edit failed")
    ok(p, ada, price + "/file", {"matter": secret})
    need(edit(p, ada, price, "5", "7 million")[0] == 200, "the edit failed")
    time.sleep(1.5)
    members(max_, {"ada" + name: None})

    def wrong() -> list[str]:
        listed, read = ok(p, ADMIN, f"/matters/{heron}")["members"], call(p, lee, price)[1]
        marks = [it["why"] for it in ok(p, ADMIN, terms + "/places")["check"]]
        return [
            *[f"the members are {listed}"] * (call(p, bob, terms)[0] != 200),
            *[f"lee reads {read.get('text')!r} of a matter that he was never in"] * ("text" in read),
            *[f"her edit is marked {marks}"] * bool(marks),
        ]

    need(not wrong(), f"it is wrong too soon: {wrong()}")
    if comes_back:
        members(max_, {"ada" + name: "view"})
    print("with no failure:", until(wrong, 3))
    safe(p, 3)
    third.wipe()
    third.start()
    safe(p, 3, seconds=120)
    until(lambda: len(wrong()) == 3, 3)
    return wrong()


need(not faults("1", comes_back=False), "the control is wrong")
end("; ".join(faults("2", comes_back=True)))
