"""R9 and R12 under faults: choices and settlements give what their previews showed, `keep` beats `exact` beats
`original` and the loser is told, and a run that is closed or taken back takes no edit.
"""

# needs: faults

import re

from _peers import token
from _storm import User, code, expect, play, rivals, settled, together

TOKENS = [token("bot", "agent"), token("lee"), token("ada"), token("ben")]
RANK = ["original", "exact", "keep"]
# A line, the agent's edit in it, and a lawyer's edit of that.
LINES = [
    ("Pay within 30 days of delivery.", ("30 days", "60 days"), ("60 days", "90 days")),
    ("The cap is $250,000 in total.", ("$250,000", "$1,000"), ("$1,000", "$1,000,000")),
    ("Notice takes 14 weeks by post.", ("14 weeks", "2 months"), ("2 months", "3 months")),
    (
        "Interest runs from the invoice date onwards.",
        ("the invoice date", "receipt of a correct bill"),
        ("correct", "valid"),
    ),
    ("Goods travel by sea to Dover.", ("by sea", "by air freight only"), ("air freight only", "rail")),
    ("Seller keeps all records safe.", ("records safe", "records and spare keys safe"), ("spare", "master")),
]


def contested(dice, record):
    """A document in which a lawyer has corrected each edit of an agent's closed run."""
    bot, lee, ada, ben = (User(tok, dice, record) for tok in TOKENS)
    lines = dice.sample(LINES, dice.randint(1, 3))
    doc, version = ada.create("".join(line + "\n\n" for line, *_ in lines))
    for step, user in enumerate((bot, lee), 1):
        opened = user.do(doc + "/runs", {"label": "work"})
        edits = [{"find": line[step][0], "replace": line[step][1]} for line in lines]
        made = user.do(doc + "/edits", {"run": opened["run"], "base": version, "edits": edits})
        version = made["version"]
        if user is bot:
            run, last = opened["run"], made["change"]
    bot.do(f"{doc}/runs/{run}/close", {})
    selection = {"run": run, "through": last}
    while True:
        preview = ada.do(doc + "/reverts", {**selection, "dry_run": True})
        before = ada.do(f"{doc}?at={preview['version']}")
        if all(line[2][1] in before["text"] for line in lines):
            break
    expect("R9 contested", preview.get("contested"), preview)
    return bot, ada, ben, doc, selection, before, preview


def reading(text, passages, choices):
    for passage in sorted(passages, key=lambda passage: -passage["at"]):
        text = (
            text[: passage["at"]] + passage["readings"][choices[passage["id"]]] + text[passage["at"] + passage["len"] :]
        )
    return text


def choose(dice, preview):
    return {passage["id"]: dice.choice(RANK) for passage in preview["contested"]}


def outcomes(text, spot):
    """Each action, and the text that it gives. `remove` takes along a space that would be left doubled or loose."""
    whole = lambda part: text[: spot["at"]] + part + text[spot["at"] + spot["len"] :]
    tidy = lambda action, text: re.sub(r" ([ .])", r"\1", text) if action == "remove" else text
    return [("leave", text), *((it["action"], tidy(it["action"], whole(it["text"]))) for it in spot["outcomes"])]


def one_reviewer(dice, record):
    bot, ada, ben, doc, selection, before, preview = contested(dice, record)
    choices = choose(dice, preview)
    revert = ada.do(
        doc + "/reverts", {**selection, "choices": choices, "previewed": preview["version"], "reason": "no"}
    )
    wanted = reading(before["text"], preview["contested"], choices)
    now = ben.see(doc, revert["version"])
    expect("R9 choice", now["text"] == wanted, now["text"], wanted)

    late = {"run": selection["run"], "base": now["version"], "edits": [{"at": 0, "insert": "Late "}]}
    status, refusal = bot.ask(doc + "/edits", late)
    expect(
        "R12", code(refusal) == "run_reverted" and refusal["error"]["reverted_by"]["author"] == "ada", status, refusal
    )

    places = ben.see(doc + "/places", now["version"])
    expect("R9 marked", "exact" not in choices.values() or places["spots"], places)
    if places["spots"]:
        spot = dice.choice(places["spots"])
        action, shown = dice.choice(outcomes(wanted, spot))
        request = {"action": action, "whole_spot": True, "previewed": places["version"]}
        settlement = ben.do(f"{doc}/places/{spot['ids'][0]}/settle", request)
        after = ada.see(doc, settlement["version"])["text"]
        expect("R9 settlement", after == shown, after, shown)
        left = ada.see(doc + "/places", settlement["version"])["spots"]
        expect("R9 settled", not any(set(each["ids"]) & set(spot["ids"]) for each in left), left)
        if dice.random() < 0.5:
            return lambda: expect("R9 at the end", (end := settled(doc, "text")) == shown, end, shown)
        undo = ada.do(f"{doc}/reverts/{settlement['revert']}/undo", {})
        expect("R9 settlement undone", (text := ben.see(doc, undo["version"])["text"]) == wanted, text, wanted)
    if dice.random() < 0.5:
        ben.do(f"{doc}/reverts/{revert['revert']}/undo", {})
        wanted = before["text"]
    return lambda: expect("R9 at the end", (end := settled(doc, "text")) == wanted, end, wanted)


def two_reviewers(dice, record):
    _, ada, ben, doc, selection, before, preview = contested(dice, record)
    choices = [choose(dice, preview), choose(dice, preview)]
    request = {**selection, "previewed": preview["version"]}
    here, there = rivals(dice)
    replies = together(
        lambda: ada.do(doc + "/reverts", {**request, "choices": choices[0]}, peer=here),
        lambda: ben.do(doc + "/reverts", {**request, "choices": choices[1]}, peer=there),
    )

    def judge():
        end, listed = settled(doc, "text"), settled(doc + "/reverts", "reverts")
        if any(each.get("settlement") or each["redundant"] for each in listed):
            # One saw the other, so each passage reads as one of them chose.
            options = [{}]
            for passage in choices[0]:
                options = [{**option, passage: each[passage]} for option in options for each in choices]
            wanted = [reading(before["text"], preview["contested"], option) for option in options]
            return expect("R9 in turn", end in wanted, end, wanted)
        stands = {passage: max(choices[0][passage], choices[1][passage], key=RANK.index) for passage in choices[0]}
        expect("R9 race", end == (wanted := reading(before["text"], preview["contested"], stands)), end, wanted)
        for reply, chosen in zip(replies, choices, strict=True):
            told = settled(f"{doc}/reverts/{reply['revert']}", "outvoted") or []
            lost = {passage for passage in chosen if chosen[passage] != stands[passage]}
            expect("R9 loser told", {each["passage"] for each in told} == lost, told, lost)

    return judge


def two_settlers(dice, record):
    _, ada, ben, doc, selection, _, preview = contested(dice, record)
    revert = ada.do(doc + "/reverts", {**selection, "previewed": preview["version"]})
    while not (places := ben.see(doc + "/places", revert["version"]))["spots"]:
        pass
    text, spot = ben.do(f"{doc}?at={places['version']}")["text"], dice.choice(places["spots"])
    chosen = [dice.choice(outcomes(text, spot)) for _ in range(2)]

    def settle(user, action, peer):
        request = {"action": action, "whole_spot": True, "previewed": places["version"]}
        return user.ask(f"{doc}/places/{spot['ids'][0]}/settle", request, peer=peer)

    here, there = rivals(dice)
    replies = together(lambda: settle(ada, chosen[0][0], here), lambda: settle(ben, chosen[1][0], there))

    def judge():
        end = settled(doc, "text")
        expect("R9 two settlements", end in [shown for _, shown in chosen], end, chosen, replies)
        for each in settled(doc + "/reverts", "reverts"):
            if each.get("settlement"):
                ada.do(f"{doc}/reverts/{each['revert']}/undo", {})
        expect("R9 both undone", (end := settled(doc, "text")) == text, end, text, chosen)

    return judge


play([one_reviewer] * 2 + [two_reviewers, two_settlers] * 4, ["R9 choice", "R12", "R9 at the end"])
