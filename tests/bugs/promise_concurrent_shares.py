"""A3 under faults: shares that did not see each other merge as security.md's table says, alike on every peer, and only
an admin shuts out the creator.
"""

# needs: faults

from _cluster import ADMIN
from _peers import call, token
from _storm import User, expect, play, rivals, settled, together

TOKENS = {name: token(name) for name in ("ada", "ben", "eve", "max")}
FIRST = ["ada", "ben", "eve"]
# Who has access at first, what Ada asks for, who asks for what meanwhile, and the result.
RACES = [
    (FIRST, ["ada", "ben"], "ben", [*FIRST, "max"], ["ada", "ben", "max"]),
    (FIRST, ["ada", "ben"], "ben", None, ["ada", "ben"]),
    (FIRST, ["ada", "ben"], "eve", [*FIRST, "max"], ["ada", "ben"]),
    (FIRST, ["ada", "ben"], "eve", None, ["ada", "ben"]),
    (None, ["ada", "ben", "eve"], "ben", ["ada", "ben", "max"], ["ada", "ben"]),
    (FIRST, [*FIRST, "max"], "ben", None, None),
]


def story(dice, record):
    users = {name: User(tok, dice, record) for name, tok in TOKENS.items()}
    first, adas, rival, theirs, merged = dice.choice(RACES)
    doc, _ = users["ada"].create("Secret terms.", authors=first)
    seen = users["ada"].do(doc + "/access")["revision"]

    status, reply = users["ben"].ask(doc + "/share", {"authors": ["ben"], "seen": seen})
    expect("A3 the creator stays", status == 403, status, reply)

    def share(name, authors, peer):
        """Sent once, so that its reply tells what became of it. With `seen`, one that saw the other is refused."""
        request = {"authors": authors, "seen": seen, "wait_ms": 400}
        status, reply = call(peer, TOKENS[name], doc + "/share", request, timeout=5)
        record.append(f"{peer.name} {doc} {name} {request} -> {status} {reply}")
        return status

    here, there = rivals(dice)
    statuses = together(lambda: share("ada", adas, here), lambda: share(rival, theirs, there))
    # One that is not saved may be lost with its disk.
    taken = [[True] if status == 200 else [False] if 400 <= status < 500 else [True, False] for status in statuses]
    results = {(False, False): first, (True, False): adas, (False, True): theirs, (True, True): merged}
    allowed = [results[one, other] for one in taken[0] for other in taken[1]]

    def judge():
        authors = settled(doc + "/access", "authors")
        settled(doc + "/access", "changes")
        expect(
            "A3 race" if statuses == [200, 200] else "A3", (authors and sorted(authors)) in allowed, authors, allowed
        )
        for name, user in users.items():
            status, reply = user.ask(doc)
            expect("A2", status == (200 if authors is None or name in authors else 403), name, status, reply)
        User(ADMIN, dice, record).do(doc + "/share", {"authors": ["ben"]})
        expect("A3 an admin shuts out the creator", "ada" not in settled(doc + "/access", "authors"))

    return judge


play([story] * 8, ["A3 the creator stays", "A2"])
