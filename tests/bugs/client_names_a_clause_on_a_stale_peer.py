"""After a change of peer, an edit to clause 3 lands in another clause, since that peer lacks a saved renumbering.

m0 is cut off. On m1 a clause is added, which makes Fees clause 3. m1 and m2 then die, so the next edit goes to m0, where
clause 3 is still Notice. Each client has a document of its own.
"""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

from _cluster import cluster, cut, heal, settle, text
from _peers import TMP, R, call, new, ok, token, wait_for
from _user import Cases, Mcp, python_client, quote

TERMS = "1. Parties. Acme.\n\n2. Fees. Pay within 30 days.\n\n3. Notice. Either may end this on 30 days of notice.\n"
CLAUSE, EDITS = "Term. One year.", [quote("30 days", "90 days", clause="3")]
ADD = {"edits": [{"add_clause": {"text": CLAUSE, "after": "1"}}]}
os.environ["XDG_CACHE_HOME"] = TMP
A, B, C = P = cluster(3)
urls, rae, agent, cases = [p["url"] for p in (B, C, A)], token("Rae"), token("drafter", "agent"), Cases()
names = ["MCP", "a restarted MCP", "MCP after a read", "/mcp", "the command", "Python's second run"]
docs = {name: new(B, rae, TERMS)[0] for name in names}
mcp, retract = Mcp(urls, agent), python_client()
runs = {name: mcp.run(docs[name]) for name in names[:4]}
handle = retract.Client(urls, agent, accept_unsaved=True).document(docs[names[5]][6:])
first, second = handle.run("first"), handle.run("second")
settle(P)
cut([A], [B, C])


def command(*words: str) -> subprocess.CompletedProcess[str]:
    line = [R, words[0], docs["the command"][6:], *words[1:], "--url", ",".join(urls), "--token", rae]
    return subprocess.run(line, text=True, capture_output=True, check=False)


for name in names[:2]:
    mcp.tool("add_clause", docs[name], run=runs[name], text=CLAUSE, after="1")
for name in names[2:5]:
    ok(B, rae, docs[name] + "/edits", ADD)
mcp.tool("outline", docs["MCP after a read"])
command("edit", "Acme", "Zenith")
first.add_clause(CLAUSE, after="1")
wait_for(lambda: all("3. Fees" in text(C, doc) for doc in docs.values()), 10, "a clause was not added")
B.stop(), C.stop()
wait_for(lambda: not call(A, "", "/health")[1]["ready"], 30, "nobody noticed the cut")


def over_http() -> object:
    arguments = {"doc": docs["/mcp"][6:], "run": runs["/mcp"], "edits": EDITS, "alone": True}
    body = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "edit", "arguments": arguments}}
    accepted = "application/json, text/event-stream"
    headers = {"Authorization": "Bearer " + agent, "Content-Type": "application/json", "Accept": accepted}
    with urlopen(Request(A["url"] + "/mcp", json.dumps(body).encode(), headers)) as reply:
        return json.load(reply)["result"]["structuredContent"]


def in_python() -> object:
    try:
        return second.replace("30 days", "90 days", clause="3")
    except retract.RetractError as error:
        return error


def edit(server: Mcp, name: str) -> object:
    return server.tool("edit", docs[name], run=runs[name], edits=EDITS)


with ThreadPoolExecutor() as threads:
    replies = {
        names[1]: threads.submit(lambda: edit(Mcp(urls, agent), names[1])),
        names[3]: threads.submit(over_http),
        names[4]: threads.submit(lambda: command("edit", "30 days", "90 days", "--clause", "3").stderr),
        names[5]: threads.submit(in_python),
    }
    said = {name: edit(mcp, name) for name in (names[0], names[2])} | {it: replies[it].result() for it in replies}
# An agent that has read this peer's text goes on there.
mcp.tool("outline", docs[names[2]])
went_on = mcp.tool("edit", docs[names[2]], run=runs[names[2]], edits=[quote("30 days", "45 days", clause="2")])
cases.check("MCP after another read", went_on, went_on.get("changed"))
heal()
B.start(), C.start()
settle(P)
for name, doc in docs.items():
    cases.check(name, said[name], "30 days of notice" in text(B, doc))
cases.end()
