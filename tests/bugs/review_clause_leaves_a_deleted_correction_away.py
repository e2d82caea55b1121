"""A word that a run deleted from others' correction of its own insert stays away after a revert by clause."""

from _peers import new, ok, token, up, verdict

peer = up()[0]
ada, kim, bot = token("ada"), token("kim"), token("bot", "agent")


def stays_away(how):
    doc, _ = new(peer, ada, "Terms\n\n1. Part. alpha ponohepx yabotopx omega end.\n\n2. Part. Other words end.\n")
    run = ok(peer, bot, doc + "/runs", {})["run"]

    def splice(who, old, text, after="", **more):
        now = ok(peer, ada, doc)
        at = now["text"].index(after + old) + len(after)
        ok(
            peer,
            who,
            doc + "/edits",
            {"base": now["version"], "edits": [{"at": at, "delete": len(old), "insert": text}], **more},
        )

    splice(bot, "", " bazetokx", "ponohepx", run=run)
    ok(peer, ada, doc + "/edits", {"edits": [{"find": "bazetokx", "replace": "pipamolx"}]})
    splice(kim, "pipamolx", "sapayemx tunadebx")
    ok(peer, bot, doc + "/edits", {"run": run, "edits": [{"find": "ponohepx sapayemx", "replace": "ponohepx"}]})
    splice(bot, "end", "finish", "omega ", run=run)
    reply = ok(peer, ada, doc + "/reverts", {"run": run, **how})
    text = ok(peer, ada, doc)["text"]
    print(how, text.split("\n")[2], [(k["kind"], k["text"]) for k in reply["kept"]], [c["why"] for c in reply["check"]])
    return "sapayemx" not in text


if stays_away({}):
    raise SystemExit(2)
verdict(stays_away({"clause": "1"}))
