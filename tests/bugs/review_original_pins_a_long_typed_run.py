"""Words that `original` brought back outlast the revert of their run, if they took over 512 edits to write."""

from _peers import need, new, ok, token, up, verdict

peer = up()[0]
ada, kim, lee, bot = token("ada"), token("kim"), token("lee"), token("bot", "agent")
FIRST = "Alpha comes first.\nThe buyer shall pay the whole price to the seller within thirty days.\nOmega comes last.\n"


def outlasts(keys):
    doc, version = new(peer, ada, FIRST)
    typist, agent, eraser = (ok(peer, who, doc + "/runs", {})["run"] for who in (kim, bot, lee))

    def edit(who, run, **more):
        return ok(peer, who, doc + "/edits", {"run": run, **more})["version"]

    for at, key in enumerate(keys, FIRST.index(" pay")):
        version = edit(kim, typist, base=version, edits=[{"at": at, "insert": key}])
    edit(bot, agent, edits=[{"find": "thirty days", "replace": "nine weeks"}])
    edit(lee, eraser, edits=[{"find": ok(peer, ada, doc)["text"].splitlines(True)[1], "replace": ""}])
    ok(peer, ada, doc + "/reverts", {"run": agent, "contested": "original"})
    need(ok(peer, ada, doc)["text"] == FIRST.replace(" pay", keys + " pay"), "the sentence did not come back")
    ok(peer, ada, doc + "/reverts", {"run": typist})
    return ok(peer, ada, doc)["text"] != FIRST


if outlasts(" never" * 2):
    raise RuntimeError("even a few keys outlast their revert")
verdict(outlasts(" never" * 90))
