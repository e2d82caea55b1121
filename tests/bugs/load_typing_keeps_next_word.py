"""A lawyer who is in the middle of a word when a revert lands keeps the agent's next word in the text, though they
never change it.
"""

from _engine import Doc
from _peers import need, verdict


def play(name, before, after, erase=0):
    doc = Doc("Rent is due monthly.")
    run = doc.swap("agent", "", "Late rent bears 12% interest without notice. ", run=doc.open("agent"))["run"]
    at = doc.text().index("12%")
    if before:
        doc.keys("ann", at, before)
    need(doc.revert(run=run)["changed"], "the revert changed nothing")
    at = doc.text().index(before) + len(before) if before else 0
    for _ in range(erase):
        at -= 1
        doc.edit("ann", at, 1, "")
    if after:
        doc.keys("ann", at, after)
    text, typed = doc.text(), (before[: len(before) - erase] + after).split()
    print(f"{name}\n  {text!r}")
    return sorted(text.split()) != sorted(typed + ["Rent", "is", "due", "monthly."])


need(not play("the revert lands after her last key", "at most ", ""), "even a finished phrase goes wrong")
verdict(
    any(
        [
            play("it lands two keys earlier", "at mos", "t "),
            play("it lands in her first word, which she then erases", "at", "", erase=2),
        ]
    )
)
