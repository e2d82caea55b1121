"""Sends one request until a peer answers it. Every request that this client makes is safe to repeat on any peer."""

import json
import os
import random
import re
import secrets
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, wait
from datetime import datetime
from typing import Any
from urllib.parse import quote, urlencode
from weakref import WeakSet

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError, SSLError

from .errors import Refused, RetractError, Unreachable, Unsaved

Json = dict[str, Any]

# A request may rightly take long, so a peer is judged by its health call, which is due within this many seconds.
PULSE = 0.75
# A peer that has just answered quickly is judged sooner: after so many times as long, and no sooner than this.
PULSE_MARGIN = 4
QUICKEST_PULSE = 0.1
LONGEST_PAUSE = 0.5
TIMEOUT = urllib3.Timeout(connect=5, read=90)
PROXY_REFUSALS = {413: ("too_large", "the request is too large"), 429: ("rate_limited", "there are too many requests")}


class Transport:
    def __init__(
        self, urls: Sequence[str], token: str, patience: float, accept_unsaved: bool, ca_file: str | None
    ) -> None:
        self._urls = [url.strip().rstrip("/") for url in urls]
        if not urls or not all(re.match(r"https?://[^/]", url) for url in self._urls):
            raise ValueError(f"a peer's URL looks like http://127.0.0.1:7400, not {urls!r}")
        if not re.fullmatch(r"[!-~]+", token.strip()):
            raise ValueError("that is not a token; `retract token` prints one")
        self._headers = {"Authorization": f"Bearer {token.strip()}", "Content-Type": "application/json"}
        self._ca_file = ca_file
        self._start_afresh()
        _TRANSPORTS.add(self)
        # The peer that gave the last answer, and the pulse that this has earned it.
        self._last = "", PULSE
        self._patience = patience
        self._accept_unsaved = accept_unsaved

    def _start_afresh(self) -> None:
        self._pool = urllib3.PoolManager(maxsize=8, retries=False, ca_certs=self._ca_file)
        self._lock = threading.Lock()

    def get(self, path: Sequence[str], **query: Any) -> Json:
        return self._call("GET", f"{_route(path)}?{urlencode(_given(query))}", None)

    def pages(self, path: Sequence[str], field: str, **query: Any) -> Iterator[Json]:
        cursor = None
        while True:
            page = self.get(path, cursor=cursor, **query)
            yield from page[field]
            if not (cursor := page["next"]):
                return

    def post(self, path: Sequence[str], **body: Any) -> Json:
        return self._call("POST", _route(path), json.dumps(_given(body), default=_milliseconds).encode())

    def write(self, path: Sequence[str], key: str | None = None, **body: Any) -> Json:
        return self.post(path, key=key or secrets.token_hex(16), **body)

    def _call(self, method: str, route: str, body: bytes | None) -> Json:
        deadline, pause, tried = time.monotonic() + self._patience, 0.02, 0
        uncertain = False
        unsaved: Unsaved | None = None
        while True:
            url, peers = self._urls[0], len(self._urls)
            tried += 1
            asked = 0.0
            try:
                # Only the first round is hurried, so that a cluster that is merely slow still gets to answer.
                began, (last_url, earned) = time.monotonic(), self._last
                pulse = earned if tried < peers and url == last_url else PULSE
                limit = pulse if tried < peers else max(PULSE, (deadline - began) / peers)
                status, reply = self._attempt(url, method, route, body, pulse, limit)
            except (HTTPError, TimeoutError) as error:
                cause = f"{url}: {error}"
                uncertain |= body is not None and not isinstance(error, ConnectTimeoutError | SSLError)
            else:
                self._last = url, min(PULSE, max(QUICKEST_PULSE, (time.monotonic() - began) * PULSE_MARGIN))
                self._learn(replica["url"] for replica in reply.get("replicas", []))
                if status == 202 and reply.get("saved") is False and not self._accept_unsaved:
                    unsaved, cause, uncertain = Unsaved(reply), f"{url}: not saved", True
                elif status < 300:
                    return reply
                elif status < 500 and status != 429:
                    raise unsaved or _marked(Refused(reply["error"]), uncertain)
                else:
                    cause, asked = f"{url}: {reply['error']['message']}", reply["error"].get("retry_after_ms", 0) / 1000
                    uncertain |= body is not None and status != 429
            if not asked:
                self._demote(url)
            if asked or tried >= peers:
                # At random, so that clients that failed together do not try again together.
                wait = asked or pause * random.uniform(0.5, 1.5)
                if time.monotonic() + wait >= deadline:
                    raise unsaved or _marked(Unreachable(cause), uncertain)
                time.sleep(wait)
                pause = min(2 * pause, LONGEST_PAUSE)

    def _attempt(
        self, url: str, method: str, route: str, body: bytes | None, pulse: float, limit: float
    ) -> tuple[int, Json]:
        answer: Future[urllib3.BaseHTTPResponse] = Future()

        def send() -> None:
            try:
                request = self._pool.request
                answer.set_result(request(method, url + route, body, headers=self._headers, timeout=TIMEOUT))
            except Exception as error:  # noqa: BLE001 - the calling thread raises it
                answer.set_exception(error)

        # A daemon, so that a request to a silent peer cannot keep the program from ending.
        threading.Thread(target=send, daemon=True).start()
        while not wait([answer], pulse).done:
            try:
                self._pool.request("GET", f"{url}/v1/health", timeout=urllib3.Timeout(total=limit))
            except HTTPError as error:
                if not answer.done():
                    raise TimeoutError("it has gone silent") from error
        return answer.result().status, _read(url, answer.result())

    def _demote(self, url: str) -> None:
        with self._lock:
            self._urls = sorted(self._urls, key=lambda each: each == url)

    def _learn(self, urls: Iterable[str]) -> None:
        """Adds peers to fall back on, but never sends the token in the clear where it began with TLS."""
        with self._lock:
            scheme = self._urls[0].partition(":")[0] + ":"
            self._urls = list(dict.fromkeys([*self._urls, *(url for url in urls if url.startswith(scheme))]))


def _after_fork() -> None:
    """Processes that shared a connection would read each other's replies, and a lock may be held by a lost thread."""
    for transport in _TRANSPORTS:
        transport._start_afresh()


_TRANSPORTS: WeakSet[Transport] = WeakSet()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)


def _read(url: str, response: urllib3.BaseHTTPResponse) -> Json:
    try:
        reply = response.json()
    except ValueError:
        reply = None
    if isinstance(reply, dict) and (response.status < 300 or _is_failure(reply.get("error"))):
        return reply
    if response.status in PROXY_REFUSALS:
        code, cause = PROXY_REFUSALS[response.status]
        return {"error": {"code": code, "message": f"{cause} for a proxy in front of {url}"}}
    if response.status >= 500:
        # A proxy in front of a dead peer answers so.
        raise HTTPError(f"status {response.status}")
    raise RetractError(f"{url} is not a Retract peer: it answered with status {response.status}")


def _is_failure(error: object) -> bool:
    return isinstance(error, dict) and all(isinstance(error.get(field), str) for field in ("code", "message"))


def _marked(error: RetractError, uncertain: bool) -> RetractError:
    error.uncertain = uncertain
    return error


def _route(path: Sequence[str]) -> str:
    if any(part in ("", ".", "..") for part in path):
        raise ValueError("a name is empty, or only dots")
    return "/v1/" + "/".join(quote(part, safe="") for part in path)


def _given(fields: Json) -> Json:
    """Without what the caller left unsaid. `authors` is the exception: there, null opens a document to everyone."""
    return {name: value for name, value in fields.items() if value is not None or name == "authors"}


def _milliseconds(value: object) -> int:
    if not isinstance(value, datetime):
        raise TypeError(f"{type(value).__name__} cannot be sent to a peer")
    return round(value.timestamp() * 1000)
