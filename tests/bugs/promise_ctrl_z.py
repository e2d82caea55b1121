"""U5 under faults: Ctrl-Z and redo reach only their author's typing, and never lift a reviewer's revert.

Three people write in one document. Each adds words and deletes words of their own line, and takes that back and forth.
"""

# needs: faults

from _peers import token
from _storm import User, code, expect, play, settled, together

PEOPLE, REVIEWER = {name: token(name) for name in ("ann", "bob", "cyd")}, token("rev")


def story(dice, record):
    reviewer = User(REVIEWER, dice, record)
    first = {name: [f"{name}old{letter}" for letter in "abcdef"] for name in PEOPLE}
    text = "".join(" ".join(words) + " end.\n" for words in first.values())
    doc, version = reviewer.create(text)
    changes = {}

    def type_in(name):
        """Gives the words that this person's line must end with."""
        user = User(PEOPLE[name], dice, record)
        run = user.do(doc + "/runs", {"label": "typing"})["run"]
        base, edits = version, []
        for old in dice.sample(first[name][::2], 3):
            new, is_deletion = old.replace("old", "new"), dice.random() < 0.4
            at = user.do(f"{doc}?at={base}")["text"].index(old)
            splice = {"at": at, "delete": len(old) + 1} if is_deletion else {"at": at, "insert": new + " "}
            made = user.do(doc + "/edits", {"run": run, "base": base, "edits": [splice]})
            base, changes[name] = made["version"], made["change"]
            edits.append({"span": {"first": made["change"], "last": made["change"]}, "old": old, "stands": True})
            edits[-1]["words"] = [] if is_deletion else [new, old]

        def line(stand):
            now = {edit["old"]: edit["words"] for edit in stand}
            return [word for old in first[name] for word in now.get(old, [old])]

        def check(promise, wanted):
            shown = [word for word in user.see(doc, base)["text"].split() if word.startswith(name)]
            expect(promise, shown == wanted, shown, wanted)

        def toggle(edit):
            return user.do(doc + "/edits/undo", {**edit["span"], "redo": not edit["stands"], "run": run, "base": base})

        for _ in range(4):
            edit = dice.choice(edits)
            made = toggle(edit)
            base, edit["stands"] = made["version"], not edit["stands"]
            check("U5 own typing", line(edit for edit in edits if edit["stands"]))

        if other := next((change for who, change in list(changes.items()) if who != name), None):
            status, reply = user.ask(doc + "/edits/undo", {"first": other, "last": other, "run": run, "base": base})
            expect("U5 another's typing", 400 <= status < 500, status, reply)

        wanted = line(edit for edit in edits if edit["stands"])
        if dice.random() < 0.5:
            return wanted
        revert = reviewer.do(doc + "/reverts", {"run": run, "through": made["change"]})
        base = revert["version"] if dice.random() < 0.7 else base
        again = user.do(doc + "/runs", {"label": "more"})["run"]
        for edit in edits:
            status, reply = user.ask(doc + "/edits/undo", {**edit["span"], "redo": True, "run": again, "base": base})
            expect("U5 redo is answered", status < 300 or code(reply) == "run_reverted", status, reply)
            base = reply.get("version", base)
        return first[name]

    lines = together(*(lambda name=name: type_in(name) for name in PEOPLE))
    wanted = "".join(" ".join(words) + " end.\n" for words in lines)
    return lambda: expect("U5 at the end", (end := settled(doc, "text")) == wanted, end, wanted)


play([story] * 3, ["U5 own typing", "U5 another's typing", "U5 at the end"])
