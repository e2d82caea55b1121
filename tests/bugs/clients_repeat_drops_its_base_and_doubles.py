"""A caller repeats an edit with the same key and base, as it should. If a colleague has made that base stale, the client
sends the key again without the base, although the first try may stand on a peer that is down. Both then stand."""
# needs: time

import contextlib

from _cluster import cluster, cut, heal, settle, text
from _peers import give_up, new, ok, token, wait_for
from _user import Cases, Mcp, python_client

TEXT = "1. Scope. Supplier delivers.\n\n2. Fees. Buyer pays.\n\n3. Law. English law applies.\n"
NEW = "Audit. Buyer may audit."
near, *far = peers = cluster()
agent, lawyer, cases, retract = token("drafter", "agent"), token("Lee"), Cases(), python_client()
urls = [peer["url"] for peer in peers]


def by_python(doc):
    run = retract.Client(urls, agent).document(doc[6:]).run("Playbook")

    def call():
        with contextlib.suppress(retract.RetractError):
            run.add_clause(NEW, after="Scope", key="rule 7")

    return call


def by_mcp(doc):
    mcp = Mcp(urls, agent)
    run, version = mcp.run(doc), mcp.tool("outline", doc)["version"]
    return lambda: mcp.tool("add_clause", doc, run=run, text=NEW, after="Scope", version=version)


def by_restarted_mcp(doc):
    mcp = Mcp(urls, agent)
    run, version = mcp.run(doc), mcp.tool("outline", doc)["version"]
    servers = iter([mcp, Mcp(urls, agent)])
    return lambda: next(servers).tool("add_clause", doc, run=run, text=NEW, after="Scope", version=version)


def story(client, lawyers_edit):
    doc, _ = new(near, lawyer, TEXT)
    call = client(doc)
    settle(peers)
    cut([near], far)
    ok(far[0], lawyer, doc + "/edits", {"edits": [lawyers_edit]})
    call()
    wait_for(lambda: NEW in text(near, doc), 5, "the first try was not made")
    near.stop()
    call()
    heal()
    near.start()
    settle(peers)
    got = text(far[0], doc)
    return got, got.count(NEW) == 1


clients = by_python, by_mcp, by_restarted_mcp
if not all(story(client, {"find": "English", "replace": "French"})[1] for client in clients):
    give_up("it fails also if the lawyer edits elsewhere")
for client in clients:
    cases.check(client.__name__, *story(client, {"add_clause": {"text": "Tax. Buyer pays it.", "after": "Fees"}}))
cases.end()
