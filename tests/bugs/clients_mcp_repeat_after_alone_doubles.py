"""`retract mcp` has a cut-off peer write an edit alone, and forgets that it has promised to send the key nowhere else.
When the agent repeats the call unchanged, it goes to another peer, and the words show twice."""
# needs: time

import json
import time

from _cluster import Peer, cut, heal, settle, text
from _network import HOST, relay
from _peers import call, give_up, new, ok, token, wait_for
from _user import Cases, Mcp, python_client, quote

NEW = "No set-off applies."
near, *far = peers = [Peer(f"m{n}") for n in range(3)]
line = {"is_down": False}
for peer in peers:
    peer.join = peers
near.start()
for peer in far:
    # The agent is in the office of the first peer, and reaches the others over the same line as that does.
    relay(peer.port + 1000, peer.port, lambda _: lambda: line["is_down"])
    peer.start("--url", f"http://{HOST}:{peer.port + 1000}")
settle(peers)
agent, lawyer, cases = token("drafter", "agent"), token("Lee"), Cases()


def story(is_killed):
    doc, _ = new(near, lawyer, "1. Fees. Buyer pays within 30 days.\n\n2. Law. English law applies.\n")
    mcp = Mcp([near["url"]], agent)
    edit = {"run": mcp.run(doc), "edits": [quote("30 days.", f"30 days. {NEW}")]}
    settle(peers)
    line["is_down"] = True
    cut([near], far)
    wait_for(lambda: not call(near, "", "/health")[1]["ready"], 20, "the peer does not notice the cut")
    ok(far[0], lawyer, doc + "/edits", {"edits": [quote("English", "French")]})

    # The agent's host gives up on the call before its answer comes.
    if mcp.ask("tools/call", {"name": "edit", "arguments": {"doc": doc[6:], **edit}}, seconds=0):
        give_up("the call was answered at once")
    wait_for(lambda: NEW in text(near, doc), 20, "the edit was not made")
    cancel = {"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": mcp.n}}
    mcp.process.stdin.write(json.dumps(cancel).encode() + b"\n")
    time.sleep(0.5)

    if is_killed:
        near.stop()
    else:
        heal()
        settle(peers)
    line["is_down"] = False
    reply = mcp.tool("edit", doc, **edit)
    heal()
    if is_killed:
        near.start()
    settle(peers)
    got = text(far[0], doc)
    return (reply, got, ok(far[0], lawyer, doc + "/places")["spots"]), got.count(NEW) == 1


def by_python():
    """The same for a call that the caller gives its own key."""
    doc, _ = new(near, lawyer, "Buyer pays within 30 days.\n")
    settle(peers)
    retract = python_client()
    transport = retract.transport.Transport([peer["url"] for peer in peers], agent, 2, True, None)
    write = lambda: transport.write(["docs", doc[6:], "edits"], "k", edits=[quote("days.", f"days. {NEW}")], wait_ms=0)
    [peer.stop() for peer in far]
    write()
    near.stop()
    [peer.start() for peer in far]
    wait_for(lambda: call(far[0], agent, doc)[0] == 200, 20, "the others do not serve")
    try:
        is_told = not write()
    except retract.RetractError as error:
        is_told = error.uncertain
    near.start()
    settle(peers)
    return text(far[0], doc), is_told and write()["repeated"] and text(far[0], doc).count(NEW) == 1


if not story(False)[1]:
    give_up("it fails also if the peer is back first")
cases.check("the peer is down when the line returns", *story(True))
cases.check("the Python client", *by_python())
cases.end()
