"""T4 under faults: the Python client, the commands (which use the Rust client) and MCP fail over by themselves, apply a
write once, and call it saved only when it is. `TYPESCRIPT_CLIENT` may name that client's built `dist/index.js`, to add it.

They all add words to one document, each word once.
"""

# needs: faults

import itertools
import json
import os
import subprocess
import sys

from _peers import KIDS, ROOT, R, new, token
from _storm import P, expect, play, settled

sys.path.insert(0, str(ROOT / "clients/python/src"))
import retract

URLS, BOT = ",".join(p["url"] for p in P), token("bot", "agent")
ENV = {**os.environ, "RETRACT_URL": URLS, "RETRACT_TOKEN": BOT}
NAMES = ("python", "command", "mcp", "typescript")
DOC = new(P[0], token("ada"), "".join(f"Here ends {name}.\n" for name in NAMES))[0]
ID, NUMBERS, END = DOC[6:], itertools.count(), []
# How often a word may show, by what the client said of it.
SAVED, REFUSED, UNSURE = [1], [0], [0, 1]
TYPESCRIPT = """
import { createInterface } from "node:readline";
const { Client, Unsaved } = await import(process.env.TYPESCRIPT_CLIENT);
const doc = new Client(process.env.RETRACT_URL, process.env.RETRACT_TOKEN).document(process.argv[1]);
for await (const line of createInterface({ input: process.stdin })) {
  let times = [0];
  try {
    await doc.withRun("work", async (run) => {
      await run.replace(...JSON.parse(line)).then(() => (times = [1]), (e) => e.uncertain || e instanceof Unsaved ? (times = [0, 1]) : 0);
    });
  } catch {}
  console.log(JSON.stringify(times));
}
"""


def talk_to(*command):
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=ENV)
    KIDS.append(process)

    def say(message):
        print(json.dumps(message), file=process.stdin, flush=True)
        return json.loads(process.stdout.readline())

    return say


def python(find, replace, record, doc=retract.Client(URLS.split(","), BOT).document(ID)):  # noqa: B008
    times = REFUSED
    try:
        with doc.run("work") as run:
            try:
                run.replace(find, replace)
                times = SAVED
            except retract.RetractError as error:
                record.append(repr(error))
                times = UNSURE if error.uncertain or isinstance(error, retract.Unsaved) else REFUSED
    except retract.RetractError as error:
        record.append(repr(error))
    return times


def command(find, replace, record):
    done = subprocess.run([R, "edit", ID, find, replace], env=ENV, capture_output=True, text=True, check=False)
    record.append(f"{done.returncode} {done.stdout} {done.stderr}")
    return SAVED if done.returncode == 0 else UNSURE if done.returncode == 3 or "may have" in done.stderr else REFUSED


SERVER = talk_to(R, "mcp")
HELLO = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "t", "version": "1"}}
SERVER({"jsonrpc": "2.0", "id": 0, "method": "initialize", "params": HELLO})


def mcp(find, replace, record):
    def tool(name, **arguments):
        params = {"name": name, "arguments": {"doc": ID, **arguments}}
        result = SERVER({"jsonrpc": "2.0", "id": next(NUMBERS), "method": "tools/call", "params": params})["result"]
        record.append(f"{params} -> {result}")
        return json.loads(result["content"][0]["text"])

    if not (run := tool("start_run", label=replace).get("run")):
        return REFUSED
    # An agent repeats a call that failed, and the first receipt is promised.
    replies = [tool("edit", run=run, edits=[{"find": find, "replace": replace}]) for _ in range(2)]
    return SAVED if any(reply.get("saved") for reply in replies) else UNSURE


def writer(write):
    def story(_, record):
        name = write.__name__
        word = f"{name}{next(NUMBERS)}x"
        times = write(f"ends {name}.", f"{word} ends {name}.", record)

        def judge():
            END[:] = END or settled(DOC, "text").split()
            expect(f"T4 {name}" + " saved" * (times == SAVED), END.count(word) in times, word, END.count(word), times)

        return judge

    return story


writers = [python, command, mcp]
if "TYPESCRIPT_CLIENT" in os.environ:
    NODE = talk_to("node", "--input-type=module", "-e", TYPESCRIPT, ID)

    def typescript(find, replace, _):
        return NODE([find, replace])

    writers.append(typescript)
play([writer(write) for write in writers], [f"T4 {write.__name__} saved" for write in writers])
