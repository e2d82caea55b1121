"""Among many reverted runs, the latest draft returns wrongly if edits have written no holds against it.

Its prefix or ending joins a word that has replaced its own, or a restore that races an edit doubles a word.
"""

from _cluster import ADA, servers, text
from _peers import end, new, ok, token

p, wrong = servers()[0], []
LEE, BOT, OTHER = token("lee"), token("bot", "agent"), token("other", "agent")


def splice(who: str, doc: str, base: str, at: int, delete: int, insert: str) -> str:
    run = ok(p, who, doc + "/edits", {"base": base, "edits": [{"at": at, "delete": delete, "insert": insert}]})["run"]
    ok(p, who, f"{doc}/runs/{run}/close", {})
    return run


def version(doc: str) -> str:
    return ok(p, ADA, doc)["version"]


def revert(doc: str, run: str) -> str:
    return ok(p, ADA, doc + "/reverts", {"run": run})["revert"]


def after_nine_reverts(line: str) -> str:
    doc = new(p, ADA, line + "\nSchedule.\n")[0]
    for _ in range(9):
        revert(doc, splice(OTHER, doc, version(doc), len(line) + 1, 8, "Annex"))
    return doc


def expect(doc: str, line: str) -> None:
    if (got := text(p, doc)) != line + "\nSchedule.\n":
        wrong.append(repr(got))


for line, old, (within, added), later in [
    ("The delay is reasonable here.", "reasonable", (0, "un"), "excusable"),
    ("Pay within 30 days.", "30", (0, "1"), "60"),
    ("Pay 500 dollars now.", "500", (3, "0"), "750"),
]:
    for is_race in (False, True):
        doc, at = after_nine_reverts(line), line.index(old)
        step, base = revert(doc, splice(BOT, doc, version(doc), at + within, 0, added)), version(doc)
        if is_race:
            ok(p, ADA, f"{doc}/reverts/{step}/undo", {})
        run = splice(LEE, doc, base, at, len(old), later)
        for undone in [] if is_race else [step, revert(doc, run)]:
            ok(p, ADA, f"{doc}/reverts/{undone}/undo", {})
        expect(doc, line.replace(old, later))

doc = after_nine_reverts("The Supplier is liable.")
run, with_draft = splice(BOT, doc, version(doc), 16, 0, "not "), version(doc)
revert(doc, run)
base = version(doc)
ok(p, ADA, doc + "/edits", {"base": base, "edits": [{"restore": with_draft}]})
splice(LEE, doc, base, 16, 0, "not ")
expect(doc, "The Supplier is not liable.")
end("; ".join(wrong))
