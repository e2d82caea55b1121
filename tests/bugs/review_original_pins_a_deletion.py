"""A run that only deleted words, in a sentence that `original` brought back, does not get them back by its revert."""

from _peers import need, new, ok, token, up, verdict

peer = up()[0]
ada, kim, lee, bot = token("ada"), token("kim"), token("lee"), token("bot", "agent")
FIRST = (
    "Alpha comes first.\nThe buyer shall not pay the whole price to the seller within thirty days.\nOmega comes last.\n"
)
doc, _ = new(peer, ada, FIRST)


def text():
    return ok(peer, ada, doc)["text"]


def edit(who, find, replace):
    run = ok(peer, who, doc + "/runs", {})["run"]
    ok(peer, who, doc + "/edits", {"run": run, "edits": [{"find": find, "replace": replace}]})
    return run


deleter, agent = edit(kim, "not ", ""), edit(bot, "thirty days", "nine weeks")
edit(lee, text().splitlines(True)[1], "")
ok(peer, ada, doc + "/reverts", {"run": agent, "contested": "original"})
need(text() == FIRST.replace("not ", ""), "the sentence did not come back")
revert = ok(peer, ada, doc + "/reverts", {"run": deleter})["revert"]
print(repr(text()), [place["kind"] for place in ok(peer, ada, f"{doc}/reverts/{revert}")["kept"]])
verdict(text() != FIRST)
