"""Drills of the live socket, the commands, MCP, the Python client, proxies and overload. See drill.py."""

# Its closures are all called within the turn of the loop that makes them.
# ruff: noqa: B023

import contextlib
import importlib
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from unittest import mock

import wordfile
from cluster import http
from drill import TEXT, Drill, Mcp, url
from wire import Json, Socket, code, now, request

from clients import WORD, together


def python_client(d: Drill, urls: str, **more: Any) -> Any:
    if (source := str(Path(__file__).parents[2] / "clients/python/src")) not in sys.path:
        sys.path.insert(1, source)
    return importlib.import_module("retract").Client(urls.split(","), d.lee.token, **more)


def failure(job: Callable[[], object]) -> Any:
    try:
        job()
    except importlib.import_module("retract").RetractError as error:
        return error
    return None


def spliced(text: str, patches: list[Json]) -> str:
    for p in patches:
        text = text[: p["at"]] + p.get("insert", "") + text[p["at"] + p.get("delete", 0) :]
    return text


def live_socket(d: Drill) -> None:
    doc = d.new()
    run = d.do("m1", doc + "/runs", {"label": "work"})
    d.safe()
    socket, heard = Socket(http("m1"), doc + "/live"), list[Json]()
    socket.send([{"hello": {"token": d.lee.token, "exact": True}}])
    own = [TEXT]

    def of(kind: str) -> list[Json]:
        return [m[kind] for m in heard if kind in m]

    def saved() -> Any:
        heard.extend(socket.receive(0.02))
        return max([m["n"] for m in of("saved")], default=0)

    def type_words() -> None:
        for _ in range(20):
            edit = {"n": len(own), "splices": [{"at": 0, "insert": (word := d.w.word() + " ")}]}
            socket.send([{"edit": edit | ({"run": run["run"], "base": run["version"]} if len(own) == 1 else {})}])
            own.append(word + own[-1])
            d.edit("m2", doc, "Fees", "Fees " + d.w.word(), d.agent)

    type_words()
    d.comes("C7", "`saved`", saved, 20)
    with d.f.cut("isolate", ["m1"]):
        type_words()
        d.claim("C7", "`saved` in a cut", d.soon(saved, 40, 3), 20)
    d.comes("C7", "`saved` after the heal", saved, 40)
    d.safe()
    saved()
    socket.s.close()
    d.claim("C7", "the answers' order", [m["n"] for m in of("change") if "n" in m], list(range(1, 41)))
    mirror = of("welcome")[0]["text"]
    for m in of("change"):
        mirror = spliced(mirror, m["patches"])
        d.claim("C7", "the mirror", mirror, d.text("m3", f"{doc}?at={m['version']}"))
        if "n" in m:
            d.claim("C7", "an edit with its `rest`", spliced(own[m["n"]], m.get("rest", [])), mirror)


def failover(d: Drill) -> None:
    """The Python client writes while each machine in turn is restarted, loses power or is paused."""
    for promises, kind in (("G1", "restart"), ("T4 N1", "power"), ("T4 N1", "pause")):
        doc, done = python_client(d, url(*d.c.members)).create("Terms", TEXT), threading.Event()
        words, errors, unread = list[str](), list[str](), list[str]()

        def step() -> None:
            with doc.run("work") as run:
                words.append(word := d.w.word())
                run.replace("Fees", "Fees " + word)
            if word not in doc.read().text:
                unread.append(word)

        def write() -> None:
            while not done.wait(0.02):
                if error := failure(step):
                    errors.append(repr(error))

        def strike() -> None:
            try:
                for m in d.c.members:
                    time.sleep(0.5)
                    if kind == "power":
                        d.f.power_cut([m])
                    else:
                        with d.f.paused(m) if kind == "pause" else d.f.down([m], kind, signal.SIGTERM):
                            time.sleep(2 * (kind == "pause"))
                    d.safe()
            finally:
                done.set()

        together(write, strike)
        d.claim(promises, f"calls that failed through a {kind}", errors, [])
        d.claim("N2", "own writes that a read lacked", unread, [])
        d.safe()
        d.claim(promises, f"the words after a {kind}", sorted(WORD.findall(doc.read().text)), sorted(words))


def client_errors(d: Drill) -> None:
    client = python_client(d, url("m1"), patience=3)
    doc, splice = client.create("Terms", TEXT), importlib.import_module("retract").Splice
    run = doc.run("work")
    if run.add_clause("Tax. Prices are net.", after="1").restyled:
        error = failure(lambda: run.edit([splice(at=0, delete=0, insert="New ")]))
        d.claim("N3", "offsets after `restyled`", getattr(error, "code", None), "conflict")
        error = failure(lambda: run.edit([splice(at=0, delete=0, insert="New ")], base=doc.read().version))
        d.claim("N3", "offsets after a read", repr(error), "None")
    with d.f.down(["m2", "m3"]):
        d.claim("N2", "a short list", type(failure(lambda: list(client.documents()))).__name__, "Incomplete")
        d.claim("T4", "a write on one machine", type(failure(lambda: run.replace("30", "45"))).__name__, "Unsaved")
        with d.f.paused("m1"):
            error = failure(lambda: run.replace("English", "Irish"))
        took_effect = d.soon(lambda: "Irish" in d.text("m1", "/docs/" + doc.id), patience=1)
        got = [type(error).__name__, error.uncertain or not took_effect]
        d.claim("N1", "a write with no answer", got, ["Unreachable", True])


def commands(d: Drill) -> None:
    peers, file = url(*d.c.members), Path(d.folder, "terms.txt")
    name = (doc := d.new(replicas=5)).removeprefix("/docs/")
    d.new(title="Red \x1b[31m")
    said = d.command(peers, "list")[1]
    d.claim("N5", "a control character in a title", ["\x1b" in said, "\\u{1b}" in said], [False, True])
    d.claim("N4", "wrong arguments", d.command(peers, "edit", name)[0], 2)
    d.claim("N4", "a failed edit", d.command(peers, "edit", name, "absent", "words")[0], 1)
    file.write_text("older")
    status = d.command(peers, "export", name, str(file), "--force", "--at", "name:absent")[0]
    d.claim("N4", "a failed export", [status, file.read_text()], [1, "older"])
    d.safe()
    with d.f.down(["m1"]):
        d.claim("N4 T4", "an edit with its first peer dead", d.command(peers, "edit", name, "30", "45")[0], 0)
        with d.f.down(["m2", "m3", "m4"]):
            d.claim("N4", "an edit on one machine", d.command(peers, "edit", name, "English", "Irish")[0], 3)
            d.claim("N5", "a title while peers are silent", d.command(peers, "print", "Terms")[0], 1)
    d.comes("T4", "the text", lambda: d.text("m1", doc), TEXT.replace("30", "45").replace("English", "Irish"))


def mcp(d: Drill) -> None:
    doc, long = d.new(), d.new(text=(text := "".join(f"Line {d.w.word()} ends.\n" for _ in range(1500)) + "Signed.\n"))
    d.safe()
    with contextlib.closing(Mcp(d, "m1")) as m:
        run = m.tool("start_run", doc, label="work")["run"]

        def edit(find: str, replace: str) -> Any:
            return m.tool("edit", doc, run=run, edits=[{"find": find, "replace": replace}])

        d.claim("H1", "a repeat", [bool(edit("days", "working days").get("repeated")) for _ in range(2)], [False, True])
        for find, replace in (("30", "45"), ("45", "30"), ("30", "45")):
            edit(find, replace)
        d.claim("H1", "there, back and there again", d.text("m1", doc), TEXT.replace("30", "45 working"))
        pages = [m.tool("read", long)]
        d.edit("m1", long, "Signed", "Sealed")
        while "next_from" in pages[-1]:
            pages.append(m.tool("read", long, **{"from": pages[-1]["next_from"]}))
        d.claim("H3", "the pages of a text that changed", "".join(p["text"] for p in pages), text)
        d.claim("H4", "bad JSON", m.line("{")["error"]["code"], -32700)
        with contextlib.closing(HTTPConnection(*http("m1"), timeout=10)) as c:
            headers = {"Authorization": "Bearer " + d.agent.token, "Origin": "https://elsewhere.example"}
            c.request("POST", "/mcp", '{"jsonrpc":"2.0","id":1,"method":"ping"}', headers)
            d.claim("H4", "a foreign origin", c.getresponse().status, 403)
        with d.f.down(["m1"]):
            d.claim("H4 T4", "an edit with its peer dead", edit("English", "Irish").get("saved"), True)
            with d.f.down(["m2"]):
                reply = edit("post", "hand")
                d.claim("H2", "a lone peer's reply", [reply.get("saved"), "out_of_touch" in reply], [False, True])
        d.safe()
        d.do("m2", doc + "/reverts", {"run": run})
        d.safe()
        for tool in ("read", "outline", "list_runs", "list_comments", "list_places"):
            d.claim("H2", f"{tool} says `taken_back`", "taken_back" in m.tool(tool, doc), True)


@contextlib.contextmanager
def proxy(page: tuple[str, bytes] | None = None) -> Iterator[tuple[str, list[str]]]:
    """Serves each peer under its name as a path, or else answers all with one page. Gives its URL, and the paths asked for."""
    asked: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            asked.append(self.path)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, (kind, reply) = (200, page) if page else (502, ("text/html", b"Bad gateway"))
            if not page:
                _, peer, path = self.path.split("/", 2)
                with contextlib.suppress(OSError), contextlib.closing(HTTPConnection(*http(peer), timeout=60)) as c:
                    c.request(self.command, "/" + path, body or None, dict(self.headers))
                    r = c.getresponse()
                    status, kind, reply = r.status, r.getheader("Content-Type", ""), r.read()
            self.send_response_only(status)
            self.send_header("Content-Type", kind)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", asked
        finally:
            server.shutdown()


def proxies(d: Drill) -> None:
    name = d.new().removeprefix("/docs/")
    d.safe()

    def reads(promise: str, what: str, urls: str) -> None:
        d.claim(promise, f"a command {what}", TEXT in d.command(urls, "print", name)[1], True)
        d.claim(promise, f"the Python client {what}", python_client(d, urls).document(name).read().text, TEXT)

    with proxy() as (front, _), d.f.down(["m1"]):
        reads("P1", "under a path, with its first peer dead", f"{front}/m1,{front}/m2")
    for page in (("text/html", b"<p>Sign in</p>"), ("application/json", b'{"signed_in": false}')):
        with proxy(page) as (front, _):
            reads("P2", f"after a sign-in page in {page[0]}", f"{front},{url('m2')}")
    with proxy(page) as (front, asked), mock.patch.dict(os.environ, HTTPS_PROXY=front, HTTP_PROXY=front, NO_PROXY=""):
        reads("P3", "over plain HTTP, with a proxy set", url("m2"))
        d.claim("P3", "plain requests at the proxy", asked, [])


def overload(d: Drill) -> None:
    """One agent floods a peer from 24 connections, while a person edits and takes that back."""
    large, doc = d.new(text="".join(f"Line {n} ends.\n" for n in range(20_000))), d.new()
    base, end, refused = d.do("m1", large + "?brief=true")["version"], now() + 6, list[str]()

    def flood() -> None:
        while now() < end:
            edits = [{"at": 0, "insert": (word := d.w.word()) + " "}] + [
                {"at": 50 * n, "insert": "0"} for n in range(1, 200)
            ]
            status, reply = request(
                http("m1"), d.agent.token, "POST", large + "/edits", {"base": base, "edits": edits}, 20
            )
            if status == 429:
                refused.append(word)
                d.claim("X4", "a refusal names a wait", reply["error"].get("retry_after_ms", 0) > 0, True)
                time.sleep(0.1)

    def work() -> None:
        while now() < end:
            reply = d.edit("m1", doc, "30", "45")
            d.claim("X2", "a person's edit beside a flood", reply.get("saved"), True)
            status = d.lee.call("m1", doc + "/reverts", {"run": reply.get("run")}, timeout=20)[0]
            d.claim("X5", "a person's revert, and health, beside a flood", [status, d.health("m1")], [200, "ready"])
            time.sleep(0.1)

    together(work, *[flood] * 24)
    d.safe()
    if refused:
        d.claim("X4", "refused words that show", sorted(set(refused) & set(WORD.findall(d.text("m1", large)))), [])


def word_cells(d: Drill) -> None:
    parts = wordfile.unpack(wordfile.make("Terms\nSigned.\n"))
    cells = "".join(f"<w:tc><w:p>{wordfile.run(word)}</w:p></w:tc>" for word in ("Fee", "500"))
    locked = f'<w:sdtPr><w:lock w:val="contentLocked"/></w:sdtPr><w:sdtContent>{wordfile.run("Acme")}</w:sdtContent>'
    more = f"</w:p><w:tbl><w:tr>{cells}</w:tr></w:tbl><w:p><w:sdt>{locked}</w:sdt></w:p>"
    parts[wordfile.BODY] = parts[wordfile.BODY].replace("</w:p>", more, 1)
    doc = "/docs/" + d.do("m1", "/docs", {"title": "Terms", "docx": wordfile.pack(parts)})["id"]
    view = d.do("m1", doc)
    for what, at in (("a cell's edge", view["text"].index("\n500")), ("a locked control", view["text"].index("cme"))):
        reply = d.lee.call("m2", doc + "/edits", {"base": view["version"], "edits": [{"at": at, "delete": 1}]})[1]
        d.claim("D9", f"an edit of {what}", code(reply), "read_only")


# Each with the size of its cluster
DRILLS = {live_socket: 3, failover: 3, client_errors: 3, commands: 5, mcp: 3, proxies: 3, overload: 3, word_cells: 3}
