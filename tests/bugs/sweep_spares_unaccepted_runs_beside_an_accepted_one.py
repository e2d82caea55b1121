"""One step of Kim's brings back an agent's work, of which Lee accepts a part. A sparing sweep of Kim says `complete`, lists
nothing, and leaves all that the step did.

In the control each run has its own revert and undo.
"""

from collections.abc import Callable
from itertools import count

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

BOT, LEE, NAMES = token("bot", "agent"), token("lee"), count()
FIRST = "Pay in 30 days.\nThe law is English.\nNotice is by post.\n"
a = cluster()[0]


def write(doc: str, who: str, *edits: tuple[str, str]) -> str:
    run: str = ok(a, who, doc + "/runs", {})["run"]
    for old, word in edits:
        ok(a, who, doc + "/edits", {"run": run, "edits": [{"find": old, "replace": word}]})
    return run


def two_runs(doc: str) -> list[str]:
    return [write(doc, BOT, ("30", "45")), write(doc, BOT, ("English", "Swiss"))]


def undo(doc: str, who: str, revert: dict[str, object]) -> None:
    ok(a, who, f"{doc}/reverts/{ok(a, LEE, doc + '/reverts', revert)['revert']}/undo", {})


def control(doc: str, kim: str) -> str:
    runs = two_runs(doc)
    for run in runs:
        undo(doc, kim, {"run": run})
    return runs[0]


def an_undo_of_two_runs(doc: str, kim: str) -> str:
    runs = two_runs(doc)
    undo(doc, kim, {"author": "bot"})
    return runs[0]


def an_undo_of_one_run(doc: str, kim: str) -> str:
    run = write(doc, BOT, ("30", "45"), ("English", "Swiss"))
    undo(doc, kim, {"run": run})
    return run


def an_undo_that_revives_a_revert(doc: str, kim: str) -> str:
    max_, run = token("max"), write(doc, LEE, ("post", "mail"))
    ok(a, max_, doc + "/reverts", {"run": run})
    accepted = write(doc, max_, ("30", "45"))
    undo(doc, kim, {"author": "max"})
    return accepted


def a_take_back_that_cancels_a_revert(doc: str, kim: str) -> str:
    max_, runs = token("max"), two_runs(doc)
    ok(a, max_, doc + "/reverts", {"author": "bot"})
    write(doc, max_, ("post", "mail"))
    ok(a, kim, doc + "/reverts", {"author": "max"})
    return runs[0]


def a_restore(doc: str, kim: str) -> str:
    runs, version = two_runs(doc), ok(a, LEE, doc)["version"]
    ok(a, LEE, doc + "/reverts", {"author": "bot"})
    write(doc, LEE, ("post", "mail"))
    ok(a, kim, doc + "/edits", {"base": ok(a, LEE, doc)["version"], "edits": [{"restore": version}]})
    return runs[0]


def three_restores(doc: str, kim: str) -> str:
    def restore(who: str, version: str) -> str:
        made: str = ok(a, who, doc + "/edits", {"base": ok(a, LEE, doc)["version"], "edits": [{"restore": version}]})[
            "version"
        ]
        return made

    first, early = write(doc, BOT, ("post", "mail")), ok(a, LEE, doc)["version"]
    accepted, late = write(doc, BOT, ("30", "45")), ok(a, LEE, doc)["version"]
    ok(a, LEE, doc + "/reverts", {"run": first})
    kims = restore(kim, late)
    restore(LEE, early)
    restore(kim, kims)
    return accepted


def a_take_back_beside_her_own_revert(doc: str, kim: str) -> str:
    run = write(doc, BOT, ("30", "45"), ("English", "Swiss"))
    second = ok(a, LEE, f"{doc}/runs/{run}/passages")["passages"][1]["id"]
    ok(a, token("max"), doc + "/reverts", {"run": run})
    ok(a, kim, doc + "/reverts", {"run": run, "passages": [second]})
    ok(a, kim, doc + "/reverts", {"author": "max"})
    return run


def a_take_back_that_found_a_run(doc: str, kim: str) -> str:
    max_, run = token("max"), write(doc, BOT, ("30", "45"))
    write(doc, max_, ("post", "mail"))
    for revert in {"run": run}, {"author": "max"}, {"run": run}:
        ok(a, max_, doc + "/reverts", revert)
    ok(a, kim, doc + "/reverts", {"author": "max"})
    return run


def is_wrong(story: Callable[[str, str], str], notice: str, is_sweep: bool) -> bool:
    name, doc = f"kim{next(NAMES)}", new(a, LEE, FIRST)[0]
    run = f"{doc}/runs/{story(doc, token(name))}"
    passage = ok(a, LEE, run + "/passages")["passages"][0]["id"]
    ok(a, LEE, run + "/accept", {"previewed": ok(a, LEE, doc)["version"], "passages": [passage]})
    before, request = text(a, doc), {"author": name, "spare_accepted": True}
    right = FIRST.replace("30", "45").replace("post", notice)
    if is_sweep:
        preview = ok(a, LEE, "/sweeps", request | {"dry_run": True})["preview"]
        sweep = "/sweeps/" + ok(a, LEE, "/sweeps", request | {"previewed": preview})["sweep"]
        texts = [text(a, doc)]
        replies = [ok(a, LEE, sweep), ok(a, LEE, sweep + "/resume", {})]
        is_told = all(it["complete"] and [doc["state"] for doc in it["docs"]] == ["reverted"] for it in replies)
        is_told &= ok(a, LEE, "/sweeps", request | {"dry_run": True})["docs"] == []
        texts.append(text(a, doc))
        is_told &= ok(a, LEE, sweep + "/undo", {})["complete"]
    else:
        revert = ok(a, LEE, doc + "/reverts", request)["revert"]
        texts, is_told = [text(a, doc)] * 2, ok(a, LEE, run + "/passages")["passages"][0]["accepted_by"] == "lee"
        if revert:
            ok(a, LEE, f"{doc}/reverts/{revert}/undo", {})
    print(story.__name__, is_told, texts, repr(text(a, doc)))
    return not is_told or texts != [right] * 2 or text(a, doc) != before


if is_wrong(control, "post", True):
    give_up("the control")
STORIES = [
    (an_undo_of_two_runs, "post"),
    (an_undo_of_one_run, "post"),
    (an_undo_that_revives_a_revert, "mail"),
    (a_take_back_that_cancels_a_revert, "mail"),
    (a_restore, "mail"),
    (three_restores, "mail"),
    (a_take_back_that_found_a_run, "post"),
    (a_take_back_beside_her_own_revert, "post"),
]
verdict(sum(is_wrong(*story, is_sweep) for story in STORIES for is_sweep in (True, False)) > 0)
