"""Owners who lose their rights at one office, and go on at another that is cut off."""

import time
from collections.abc import Callable
from dataclasses import dataclass

from _cluster import ADMIN, Peer, cluster, cut, edit, heal, settle
from _peers import call, each, give_up, need, new, ok, token, until

# Dates that are closer count as a race.
APART = 1.5


@dataclass
class Case:
    """What an admin sends before and after the owner's late deeds. `{m}` is her matter, and `{name}` her name."""

    name: str
    before: list[tuple[str, dict[str, object]]]
    after: list[tuple[str, dict[str, object]]]
    grant: tuple[str, str] = ("stranger", "edit")


def prepare(p: Peer, case: Case) -> tuple[Callable[[bool], None], Callable[[Peer], None], Callable[[], list[str]]]:
    """Gives the admin's part, the owner's, and what is wrong."""
    owner, stranger = token(case.name), token("stranger")
    matter = ok(p, owner, "/matters", {"name": case.name})["matter"]
    private = ok(p, owner, "/matters", {"name": case.name + " alone"})["matter"]
    price, terms = (new(p, owner, text, matter=matter)[0] for text in ("The price is 5.", "Pay in 30 days."))

    def oust(again: bool) -> None:
        for path, body in case.after if again else case.before:
            ok(p, ADMIN, path.format(m=matter, name=case.name), body)

    def go_on(office: Peer) -> None:
        ok(office, owner, price + "/file", {"matter": private, "wait_ms": 100})
        need(edit(office, owner, terms, "30", "45", wait_ms=100)[0] == 202, "the edit failed")
        time.sleep(APART)
        ok(office, owner, f"/matters/{matter}/members", {"members": dict([case.grant]), "wait_ms": 100})

    def wrong() -> list[str]:
        faults = {
            "her move stands": ok(p, ADMIN, price)["matters"] != [matter],
            "she reads the moved document": call(p, owner, price)[0] == 200,
            "she is back in the matter": call(p, owner, terms)[0] == 200,
            "a stranger reads the matter": call(p, stranger, terms)[0] == 200,
            "her edit is not marked": not ok(p, ADMIN, terms + "/places")["check"],
        }
        return [what for what, holds in faults.items() if holds]

    return oust, go_on, wrong


def faults(controls: list[Case], cases: list[Case]) -> str:
    p, other, office = peers = cluster()
    parts = [prepare(p, case) for case in controls + cases]
    settle(peers)
    cut([office], [p, other])
    for step in (lambda it: it[0](False), lambda it: it[1](office), lambda it: it[0](True)):
        time.sleep(APART)
        each(step, parts)
    heal()
    settle(peers, 120)
    checks = [part[2] for part in parts]
    if not until(lambda: not any(wrong() for wrong in checks[: len(controls)]), 30):
        give_up(f"a control is wrong: {[wrong() for wrong in checks[: len(controls)]]}")
    until(lambda: not any(wrong() for wrong in checks), 5)
    found = [(case.name, wrong()) for case, wrong in zip(controls + cases, checks, strict=True)]
    return "; ".join(f"{name}: {', '.join(wrong)}" for name, wrong in found if wrong)
