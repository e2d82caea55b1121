"""A1 under faults: every call but health needs a good token, a change's author is the token's, and read-only,
one-document and agent tokens can do only what security.md's table says, on whichever peer they ask.
"""

# needs: faults

import json
import subprocess

from _live import Live
from _peers import ROOT, TMP, R, call, token
from _storm import P, User, expect, play, settled

ROUTES = json.loads((ROOT / "docs/openapi.json").read_text())["paths"]
subprocess.run([R, "init", TMP + "/other-key"], check=True, capture_output=True)
FOREIGN = subprocess.check_output(
    [R, "token", "--key", TMP + "/other-key", "--author", "ada", "--kind", "admin"], text=True
).strip()
ADA, BOT, RIVAL = token("ada"), token("bot", "agent"), token("rival", "agent")
READER, CHECKER = token("reader", "person", "--read-only"), token("checker", "agent", "--reviewer")
BAD = ["", "rt1.", ADA[:-6], FOREIGN]
TEXT = "1. Fees. Pay in 30 days.\n2. Law. Ohio.\n"


def story(dice, record):
    ada, bot = User(ADA, dice, record), User(BOT, dice, record)
    (doc, version), (other, _) = ada.create(TEXT), ada.create(TEXT)
    narrow = token("narrow", "person", "--doc", other[6:])
    run = bot.do(doc + "/runs", {"label": "work"})["run"]
    edit = bot.do(doc + "/edits", {"run": run, "base": version, "edits": [{"find": "30", "replace": "60"}]})
    fix = ada.do(doc + "/edits", {"base": edit["version"], "edits": [{"find": "60", "replace": "90"}]})
    revert = ada.do(doc + "/reverts", {"run": run, "include_unseen": True})
    while not (places := ada.see(doc + "/places", fix["version"])["places"]):
        pass
    place, span = places[0]["id"], {"first": edit["change"], "last": edit["change"]}
    sweep = ada.do("/sweeps", {"author": "nobody"}, keyed=False)["sweep"]
    writes = {
        "/edits": {"edits": [{"find": "Ohio", "replace": "Utah"}]},
        "/edits/undo": span,
        "/runs": {"label": "x"},
        f"/runs/{run}/close": {},
        "/rename": {"title": "x"},
        "/share": {"authors": ["ada", "x"]},
        "/reverts": {"run": fix["run"], "include_unseen": True},
        f"/reverts/{revert['revert']}/undo": {},
        f"/places/{place}/settle": {"action": "leave"},
    }
    reads = ["", "/access", "/authorship", f"/changes?since={version}", "/clauses/1", "/outline", "/places", "/runs"]
    reads += ["/reverts", f"/reverts/{revert['revert']}", f"/reverts/{revert['revert']}/effect", "/search?q=Pay"]
    reads += [f"/runs/{run}", f"/runs/{run}/passages", f"?at={version}"]
    of_admins = {"/cluster/drain": {"machine": "m0"}, "/tokens/revoke": {"author": "ada"}}
    of_admins["/cluster/losses/accept"] = {"doc": doc[6:]}
    forbidden = [(tok, doc + path, body) for tok in (READER, narrow) for path, body in writes.items()]
    forbidden += [(narrow, doc + path, None) for path in reads]
    forbidden += [(tok, "/docs", {"title": "x", "text": "x"}) for tok in (READER, narrow)]
    forbidden += [(tok, path, body) for tok in (ADA, BOT, CHECKER, READER) for path, body in of_admins.items()]
    forbidden += [(tok, doc + "/share", writes["/share"]) for tok in (BOT, CHECKER)]
    forbidden += [(tok, f"{doc}/reverts/{revert['revert']}/undo", {}) for tok in (BOT, RIVAL)]
    forbidden += [(tok, "/sweeps", {"author": "ada"}) for tok in (BOT, READER)]
    forbidden += [(READER, f"/sweeps/{sweep}/{step}", {}) for step in ("undo", "resume")]
    forbidden += [(BOT, doc + "/reverts", {"author": "ada"})]
    forbidden += [(BOT, doc + "/reverts", {"run": run, "include_unseen": True, "contested": "original"})]
    forbidden += [(CHECKER, f"{doc}/places/{place}/settle", {"action": action}) for action in ("remove", "restore")]
    forbidden += [(RIVAL, f"{doc}/places/{place}/settle", {"action": "keep"})]
    forbidden += [(RIVAL, doc + "/edits", {**writes["/edits"], "run": run}), (RIVAL, doc + "/edits/undo", span)]
    forbidden += [(RIVAL, f"{doc}/runs/{run}/close", {})]
    for tok, path, body in dice.sample(forbidden, 30):
        for _ in range(20):
            status, reply = call(dice.choice(P), tok, path, body, timeout=2)
            record.append(f"{path} {body} -> {status} {reply}")
            # A peer that lacks what the request names says so instead.
            expect("A1 never served", not 200 <= status < 300 and status != 500, path, body, status, reply)
            if status == 403:
                expect("A1 forbidden", True)
                break

    for route, methods in dice.sample(sorted(ROUTES.items()), 10):
        path = route[3:].replace("/docs/{doc}", doc).replace("{", "").replace("}", "")
        if path not in ("/health", "/openapi.json") and not path.endswith("/live") and methods.keys() & {"get", "post"}:
            status, reply = call(dice.choice(P), dice.choice(BAD), path, {} if "post" in methods else None, timeout=2)
            expect("A1 needs a token", status in (0, 401, 503), path, status, reply)

    listed = User(narrow, dice, record).do("/docs")["docs"]
    expect("A1 one document", {each["id"] for each in listed} <= {other[6:]}, listed)
    expect("A1 reads", User(READER, dice, record).see(doc, version)["text"])

    def judge():
        for tok in (READER, narrow, dice.choice(BAD)):
            live = Live(dice.choice(P), doc, tok, timeout=60)
            if "welcome" in live.expect("welcome"):
                live.send({"open": {"n": 1, "label": "x"}})
                expect("A1 socket", tok == READER and "error" in live.expect("opened"))
            live.sock.close()
        end = settled(doc, "text"), settled(doc, "title"), settled(doc, "authors")
        expect("A1 no trace", end == (TEXT.replace("30", "90"), "t", None), end)
        authors = {(each["author"], each["kind"]) for each in settled(doc + "/runs", "runs")}
        expect("A1 authors", authors == {("ada", "person"), ("bot", "agent")}, authors)
        expect("A1 no trace", len(reverts := settled(doc + "/reverts", "reverts")) == 1, reverts)

    return judge


play([story] * 4, ["A1 forbidden", "A1 needs a token", "A1 no trace", "A1 socket"])
