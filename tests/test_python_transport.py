"""The Python client's connections, and its retry loop on the table of scripted replies that every client plays."""

import json
import multiprocessing
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from retract import Client, Incomplete, Overloaded, Refused, RetractError, Unreachable

TABLE = json.loads((Path(__file__).parent.parent / "clients/retries.json").read_text())


@contextmanager
def serving(handler: type[BaseHTTPRequestHandler]) -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@contextmanager
def scripted(script: list[str]) -> Iterator[tuple[str, list[bytes], list[str]]]:
    """A peer's URL, and the bodies and queries that it gets."""
    bodies: list[bytes] = []
    queries: list[str] = []
    ended = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if script[0] == "is out of reach":
                ended.wait()
                return
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"ready": script[0] != "cut off"}).encode())

        def do_POST(self) -> None:
            queries.append(self.path.partition("?")[2])
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            if reply := TABLE["replies"][script[min(len(bodies), len(script)) - 1]]:
                if not reply["status"]:
                    ended.wait()
                    return
                self.send_response(reply["status"])
                self.end_headers()
                self.wfile.write(reply["body"].encode())

    with serving(Handler) as url:
        yield url, bodies, queries
        ended.set()


def outcome(client: Client) -> tuple[str, str | None, bool]:
    try:
        client.document("d").rename("Terms")
    except Refused as error:
        return "refused", error.code, error.uncertain
    except Overloaded as error:
        assert error.retry_after == 0.001
        return "overloaded", None, error.uncertain
    except Unreachable as error:
        return "gave up", None, error.uncertain
    except RetractError as error:
        return "not a peer" if "is not a Retract peer" in str(error) else str(error), None, error.uncertain
    return "saved", None, False


@pytest.mark.parametrize("case", TABLE["cases"], ids=lambda case: str(case["peers"]))
def test_scripted_replies(case: dict[str, Any]) -> None:
    with ExitStack() as stack:
        urls, bodies, queries = zip(*(stack.enter_context(scripted(script)) for script in case["peers"]), strict=True)
        ended, code, uncertain = outcome(Client(urls, "token", patience=15 if "sent" in case else 0.1))
    assert (ended, code, uncertain) == (case["outcome"], case.get("code", code), case.get("uncertain", uncertain))
    assert len({body for each in bodies for body in each}) == 1
    if "sent" in case:
        assert [len(each) for each in bodies] == case["sent"]
    if "queries" in case:
        assert list(queries) == case["queries"]


def test_letters_beyond_ascii_go_in_utf_8() -> None:
    with scripted(["saved"]) as (url, bodies, _):
        Client(url, "token").document("d").rename("Счёт \ud83d")
    assert "Счёт \\ud83d".encode() in bodies[0]


@contextmanager
def naming(name: str, fitter: str) -> Iterator[tuple[str, list[bool]]]:
    """The URL of a peer that names another in each reply, and whether each of its calls was movable."""
    movable: list[bool] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            movable.append("Retract-Movable" in self.headers)
            self.send_response(TABLE["replies"][name]["status"])
            self.send_header("Retract-Elsewhere", fitter)
            self.end_headers()
            self.wfile.write(TABLE["replies"][name]["body"].encode())

    with serving(Handler) as url:
        yield url, movable


@pytest.mark.parametrize(("reply", "expected"), [("saved", [True]), ("catching up", [False, True])])
def test_calls_go_to_the_peer_that_a_reply_names_and_each_moves_once(reply: str, expected: list[bool]) -> None:
    with naming("saved", "") as (fit, to_fit), naming(reply, fit) as (unfit, to_unfit):
        client = Client(unfit, "token")
        assert [outcome(client)[0] for _ in range(2)] == ["saved"] * 2
    assert (to_unfit, to_fit) == ([True], expected)


class NamesTheConnection(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        body = json.dumps({"id": "d", "title": "t", "text": str(self.client_address)}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.mark.filterwarnings("ignore:.*use of fork")
def test_a_forked_process_never_shares_its_parents_connection() -> None:
    with serving(NamesTheConnection) as url:
        doc = Client(url, "token").document("d")
        parents = doc.read().text

        def read_in_child() -> None:
            assert doc.read().text != parents

        child = multiprocessing.get_context("fork").Process(target=read_in_child)
        child.start()
        child.join()
        assert (child.exitcode, doc.read().text) == (0, parents)


class ListsWithoutAPeer(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        last = "cursor" in self.path
        page = {"docs": [{"id": str(last)}], "next": None if last else "1", "unreachable": [] if last else ["p2"]}
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(page).encode())


def test_a_list_that_may_be_short_says_so_after_its_last_entry() -> None:
    listed: list[str] = []
    with serving(ListsWithoutAPeer) as url, pytest.raises(Incomplete) as short:
        listed.extend(doc.id for doc in Client(url, "token").documents())
    assert (listed, short.value.unreachable) == (["False", "True"], ["p2"])
