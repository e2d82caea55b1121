"""O5 and L3 under faults. A copy of a running server's folder is started beside it, stops serving, and says `saved` of
nothing that is then lost with it. A laptop that is offline gets a new credential, and keeps its pins and unsaved edits;
`unpin` drops no edit.
"""

# needs: faults

import http.client
import itertools
import shutil

from _cluster import ALL, Peer, cut, heal
from _peers import call, new, token, until
from _storm import FAULTS, PATIENCE_S, P, User, expect, guarded, hold, play, settled

ADA, NUMBERS, WRITTEN = token("ada"), itertools.count(), []
DOC = new(P[0], ADA, "The end.", replicas=5)[0]


def add_word(peer, query=""):
    word = f"word{next(NUMBERS)}x"
    edit = {"edits": [{"find": "end.", "replace": word + " end."}], "wait_ms": 400}
    return word, call(peer, ADA, DOC + "/edits" + query, edit, timeout=10)[0]


def twin(dice):
    first, copy = dice.choice(P), Peer(f"copy{len(ALL)}")
    first.stop()
    shutil.copytree(first.dir, copy.dir)
    first.start()
    copy.name, copy.join = first.name, first.join
    copy.start()

    def judge():
        stopped = until(lambda: call(copy, "", "/health")[1].get("reason") == "twin", PATIENCE_S)
        expect("O5 the later stops", stopped)
        _, status = add_word(copy)
        expect("O5 it answers 503", status == 503, status)
        expect("O5 the first goes on", until(lambda: call(first, "", "/health")[1].get("ready"), PATIENCE_S))

    guarded(judge, [])
    hold(dice)
    copy.wipe()


def laptop(dice):
    lap = Peer(f"laptop{len(ALL)}", "ada")
    lap.join = P[:3]

    def pins(method, query=""):
        connection = http.client.HTTPConnection(lap["url"][7:], timeout=60)
        connection.request(method, "/v1/pins/" + DOC[6:] + query, headers={"Authorization": "Bearer " + lap.token})
        return connection.getresponse().status

    def judge():
        lap.start()
        expect("L3 pin", until(lambda: pins("PUT") == 200 and call(lap, ADA, DOC)[0] == 200, PATIENCE_S))
        cut([lap], P)
        words = [add_word(lap, "?stale=true") for _ in range(3)]
        expect("L3 offline", all(status == 202 for _, status in words), words)
        WRITTEN.extend(word for word, _ in words)
        lap.stop()
        renewed = Peer(f"renewed{len(ALL)}", "ada")
        lap.key, lap.token = renewed.key, renewed.token
        lap.start()
        expect("L3 pins outlive a credential", call(lap, lap.token, "/pins")[1].get("docs") == [DOC[6:]])
        pins("DELETE")
        if dice.random() < 0.5:
            lap.stop()
            lap.start()
        heal()
        reader = User(ADA, dice, [])
        arrived = until(lambda: all(word in reader.do(DOC)["text"] for word, _ in words), PATIENCE_S)
        expect("L3 unsaved edits outlive a credential and an unpin", arrived, words)

    guarded(judge, [])


def story(dice, record):
    word, user = f"word{next(NUMBERS)}x", User(ADA, dice, record)
    base = user.do(DOC + "?brief=true")["version"]
    user.do(DOC + "/edits", {"base": base, "edits": [{"at": 0, "insert": word + " "}]})
    WRITTEN.append(word)

    def judge():
        if WRITTEN:
            words, wanted, WRITTEN[:] = settled(DOC, "text").split(), list(WRITTEN), []
            expect("S2", not (wrong := [word for word in wanted if words.count(word) != 1]), wrong)

    return judge


play([story] * 2, ["O5 the first goes on", "L3 pins outlive a credential", "S2"], [twin, twin, laptop, laptop, *FAULTS])
