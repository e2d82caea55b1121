"""Someone restores a version from before a swept run. The sweep, and its undo, then say `restored` although the run stays away."""

from _peers import new, ok, token, up
from _user import Cases

peer, cases = up()[0], Cases()
ada, kim = token("ada"), token("kim")


def story(agent: str, is_undone_first: bool, has_the_run: bool) -> None:
    doc, before = new(peer, ada, "Pay in 30 days.\n")
    after = ok(peer, token(agent, "agent"), doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["version"]
    sweep = "/sweeps/" + ok(peer, kim, "/sweeps", {"author": agent})["sweep"]

    def expect(what: str, reply: dict, state: str, days: int) -> None:
        got = reply["complete"], [it["state"] for it in reply["docs"]], ok(peer, ada, doc)["text"]
        cases.check(f"{agent}: {what}", got, got == (state != "failed", [state], f"Pay in {days} days.\n"))

    if is_undone_first:
        ok(peer, kim, sweep + "/undo", {})
    edit = {"base": ok(peer, ada, doc)["version"], "edits": [{"restore": after if has_the_run else before}]}
    restore = ok(peer, ada, doc + "/edits", edit)["revert"]
    if has_the_run:
        expect("a look", ok(peer, kim, sweep), "restored", 60)
        expect("a resume", ok(peer, kim, sweep + "/resume", {}), "restored", 60)
    else:
        expect("a look", ok(peer, kim, sweep), "reverted", 30)
        expect("a resume", ok(peer, kim, sweep + "/resume", {}), "reverted", 30)
        undone = ok(peer, kim, sweep + "/undo", {})
        expect("its undo", undone, "failed", 30)
        cases.check("which names the restore", restore, restore in str(undone["docs"][0].get("error")))
        ok(peer, ada, f"{doc}/reverts/{restore}/undo", {})
    expect("in the end", ok(peer, kim, sweep + "/undo", {}), "restored", 60)


story("standing", False, False)
story("undone", True, False)
story("overruled", False, True)
cases.end()
