"""Sends one request until a peer answers it. Each is safe to repeat on any peer, until one is told to write alone."""

import json
import math
import os
import random
import re
import secrets
import ssl
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any
from urllib.parse import quote, urlencode
from weakref import WeakSet

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError, ProxyError, SSLError

from .errors import Incomplete, Overloaded, Refused, RetractError, Unreachable, Unsaved
from .pools import Pools
from .replies import SHAPES

Json = dict[str, Any]

# A request may rightly take long, so a peer is judged by its health call, which is due within this many seconds.
PULSE = 0.75
# A peer that has just answered quickly is judged sooner: after so many times as long, and no sooner than this.
PULSE_MARGIN = 4
QUICKEST_PULSE = 0.1
LONGEST_PAUSE = 0.5
# On a long line every limit grows by this many round trips: a new connection takes up to three before its answer.
ROUND_TRIPS = 4
# Neither the line nor an upload on it adds more seconds to a health call's limit.
MOST_ALLOWED = 7.5
# A client that has yet to hear from any peer allows for round trips this long.
LONGEST_ROUND_TRIP = 2.2
# A client that looks for any sign of life asks one more peer each time that this has passed.
STAGGER = 0.1
CONNECT_TIMEOUT = 5
PROBES_AT_ONCE = 64
# A write goes at once only to a peer that has answered within this many seconds.
FRESH = 10
READ_TIMEOUT = 90
# A peer waits for 5 s at most. After this long an answer is overdue: its connection may be dead, or its disk.
OVERDUE = 7
# A request's bytes cannot be seen leaving, so each adds this many seconds: a quarter of 1 Mbit/s.
PER_BYTE = 32e-6
# So many of the caller's own keys are remembered, in case it sends one again.
MOST_KEYS = 10_000
# The header of a saved write that gives the next call's `after`. Its reply has it under this name.
AFTER = "Retract-After"
# A gateway refuses with these statuses too, but a peer has only one code for each. It checks these before a key.
ONLY_CODES = {401: "unauthorized", 403: "forbidden", 404: "not_found"}
PROXY_REFUSALS = {413: ("too_large", "the request is too large"), 429: ("rate_limited", "there are too many requests")}


class _Absent(TimeoutError):
    """The peer did not answer a health call, so the request was not sent."""


class _Stranger(HTTPError):
    """The answer is no peer's. A proxy may have put it in the place of one."""


class _Overdue(TimeoutError):
    """No byte of an answer has come, although the peer answers its health calls."""


@dataclass
class _Tries:
    """What the attempts at one write have shown, which the next peer needs to know if it `is_told`."""

    is_told: bool
    in_doubt: bool = False
    """A peer may have taken it."""
    cut_off: list[str] = field(default_factory=list)
    """The first peer that answered `cut_off`, and those that were tried since."""
    peer: str | None = None
    """That first peer's ID, since several may share its URL."""
    is_pending: bool = False
    """That first peer would make the write at the heal, so another's refusal does not end the call."""
    alone: bool = False
    """That first peer is to write it without the others, so no other may get it again."""
    has_strayed: bool = False
    """The last attempt was for that peer alone, and reached another."""
    has_moved: bool = False
    """A peer has named others. That moves a call once, since the client may not reach them."""

    def note(self, url: str, status: int, error: Json) -> None:
        code = error.get("code")
        self.has_strayed = code != "cut_off" and "peer" in error
        if code == "cut_off":
            if not self.cut_off:
                self.peer, self.is_pending = error.get("peer"), bool(error.get("pending"))
            self.cut_off.append(url)
        elif self.has_strayed:
            self.alone &= self.in_doubt
        else:
            self.in_doubt |= not 400 <= status < 500 and code != "catching_up"

    def add_to(self, route: str) -> str:
        if not self.is_told or not (self.in_doubt or self.cut_off):
            return route
        return f"{route}{'&' if '?' in route else '?'}{'alone' if self.alone else 'resent'}=true"


def _tries_at(path: Sequence[str]) -> _Tries:
    return _Tries(is_told=_route(path).startswith("/v1/docs/"))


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
        self._answered_at = -math.inf
        # The line's round trip, and when a peer last answered any call.
        self._round_trip: float | None = None
        self._heard_at = -math.inf
        self._keys: dict[tuple[str, ...], _Tries] = {}
        self._patience = patience
        self._accept_unsaved = accept_unsaved

    def _start_afresh(self) -> None:
        self._pools = Pools(self._ca_file)
        self._lock = threading.Lock()

    def get(self, path: Sequence[str], **query: Any) -> Json:
        return self._call("GET", f"{_route(path)}?{urlencode(_given(query))}", None, _Tries(is_told=False))

    def pages(self, path: Sequence[str], field: str, **query: Any) -> Iterator[Json]:
        cursor = None
        unreachable: set[str] = set()
        while True:
            page = self.get(path, cursor=cursor, **query)
            if not page.get("whole"):
                unreachable.update(page.get("unreachable", []))
            yield from page[field]
            if not (cursor := page["next"]):
                break
        if unreachable:
            raise Incomplete(sorted(unreachable))

    def post(self, path: Sequence[str], after: str | None = None, **body: Any) -> Json:
        return self._post(path, after, body, _tries_at(path))

    def _post(self, path: Sequence[str], after: str | None, body: Json, tries: _Tries) -> Json:
        route = _route(path) + (f"?{urlencode({'after': after})}" if after else "")
        # An escape takes six bytes. Only half of a surrogate pair needs one, and the peer then says what is wrong.
        text = json.dumps(_given(body), default=_milliseconds, ensure_ascii=False)
        return self._call("POST", route, text.encode(errors="backslashreplace"), tries)

    def write(self, path: Sequence[str], key: str | None = None, after: str | None = None, **body: Any) -> Json:
        """A key that was sent before goes on where that call left off."""
        if not key or body.get("dry_run"):
            return self.post(path, after, key=key or secrets.token_hex(16), **body)
        with self._lock:
            tries = self._keys.setdefault((*path, key), _tries_at(path))
            if len(self._keys) > MOST_KEYS:
                del self._keys[next(iter(self._keys))]
        was_in_doubt = tries.in_doubt
        try:
            reply = self._post(path, after, {"key": key, **body}, tries)
        except RetractError as error:
            rules_out = isinstance(error, Refused) and not error.unreachable and error.code not in ONLY_CODES.values()
            error.uncertain |= was_in_doubt and not rules_out
            if not (tries.in_doubt or tries.is_pending):
                with self._lock:
                    self._keys.pop((*path, key), None)
            raise
        except BaseException:
            tries.in_doubt = True
            raise
        tries.alone &= reply.get("saved") is False
        return reply

    def leave_cut_off_peer(self) -> None:
        """Moves to a peer that can save, if the one in use says that it cannot."""
        first, *others = self._urls
        if not others or self._health(first).get("ready") is not False:
            return
        self._prefer(self._ready(others, first))

    def _ready(self, urls: Sequence[str], failed: str | None) -> list[str]:
        """The first that is ready, if any. A machine's peers share its faults, so those beside `failed` come last."""
        failed = failed if len(urls) > 1 else None
        threads = ThreadPoolExecutor(PROBES_AT_ONCE)
        try:
            answers = threads.map(self._health, [failed, *urls] if failed else urls)
            avoided = next(answers).get("machine") if failed else None
            beside = []
            for url, health in zip(urls, answers, strict=True):
                if health.get("ready") and not (avoided and health.get("machine") == avoided):
                    return [url]
                beside += [url] if health.get("ready") else []
            return beside[:1]
        finally:
            threads.shutdown(wait=False, cancel_futures=True)

    def _move_on(self, left: Sequence[str], has_answered: bool) -> None:
        """In turn, a call would try every peer of a failed machine. A silent first peer is left without delay."""
        others = [url for url in self._urls if url not in left]
        if len(others) > 1 and (has_answered or len(left) > 1):
            self._prefer(self._ready(others, left[-1] if has_answered else None))

    def _prefer(self, urls: Sequence[str]) -> None:
        with self._lock:
            self._urls = sorted(self._urls, key=lambda each: urls.index(each) if each in urls else len(urls))

    def _health(self, url: str) -> Json:
        """Empty without a peer's answer."""
        if not (reply := self._probe(url, 2 * PULSE + self._allowance())):
            return {}
        try:
            health = json.loads(reply.data)
        except ValueError:
            return {}
        return {**health, "machine": reply.headers.get("Retract-Machine")} if isinstance(health, dict) else {}

    def _call(self, method: str, route: str, body: bytes | None, tries: _Tries) -> Json:
        first_began = time.monotonic()
        deadline, pause, tried, strangers = first_began + self._patience, 0.02, 0, 0
        uncertain = has_left = False
        unsaved: Unsaved | None = None
        lacking: Refused | None = None
        left: list[str] = []
        # Only once, so that a call which is merely slow still gets its answer.
        overdue = OVERDUE if self._patience else math.inf
        while True:
            url, peers = (tries.cut_off[0], 1) if tries.alone else (self._urls[0], len(self._urls))
            tried += 1
            asked, has_answered, is_silent, next_in_turn = 0.0, False, False, self._urls[1:2]
            try:
                # Only the first round is hurried, so that a cluster that is merely slow still gets to answer.
                began, (last_url, earned) = time.monotonic(), self._last
                pulse = earned if tried < peers and url == last_url else PULSE
                limit = pulse if tried < peers else max(_slowest_answer(url), (deadline - began) / peers)
                # Silence would leave the write in doubt, and a peer that is cut off could then not take it.
                is_fresh = url == last_url and began < self._answered_at + FRESH
                is_at_stake = body is not None and tried < peers and not (tries.in_doubt or tries.cut_off)
                if is_at_stake and not (is_fresh or self._probe(url, 2 * PULSE + self._allowance())):
                    raise _Absent("it does not answer")
                status, reply = self._attempt(url, method, route, body, tries, pulse, limit, overdue)
            except _Stranger as error:
                cause, strangers, tries.in_doubt = str(error), strangers + 1, True
                uncertain |= body is not None
                if strangers >= max(tried, peers):
                    raise _marked(RetractError(cause), uncertain) from None
            except (HTTPError, TimeoutError) as error:
                cause, is_silent = f"{url}: {error}", isinstance(error, TimeoutError)
                uncertain |= body is not None and not _was_not_sent(error)
                tries.in_doubt |= not _was_not_sent(error)
                if is_silent:
                    # The other kept connections may have been forgotten with this one.
                    self._pools.clear()
                if isinstance(error, _Overdue):
                    overdue, deadline = math.inf, max(deadline, time.monotonic() + 2 * LONGEST_PAUSE)
            else:
                has_answered = True
                self._note_answer(url, time.monotonic() - began)
                self._learn(replica["url"] for replica in reply.get("replicas", []))
                tries.note(url, status, reply["error"] if status >= 300 else {})
                if status == 202 and reply.get("saved") is False and not self._accept_unsaved:
                    unsaved, cause, uncertain = Unsaved(reply), f"{url}: not saved", True
                elif status < 300:
                    return reply
                elif reply["error"].get("code") == "missing_changes" and not lacking:
                    # That speaks of this peer only, which may be cut off.
                    lacking, cause = Refused(reply["error"]), f"{url}: it lacks changes"
                elif status < 500 and status != 429 and (tries.in_doubt or tries.alone or not tries.is_pending):
                    # A peer that misses several holders may lack saved work, so one that is ready gets to say.
                    refusal = Refused(reply["error"])
                    may_leave = len(refusal.unreachable) > 1 and not (has_left or tries.alone)
                    if not (ready := self._ready([other for other in self._urls if may_leave and other != url], url)):
                        raise unsaved or _marked(refusal, uncertain)
                    self._prefer(ready)
                    has_left = True
                    continue
                else:
                    cause, asked = f"{url}: {reply['error']['message']}", reply["error"].get("retry_after_ms", 0) / 1000
                    uncertain |= body is not None and status != 429 and reply["error"]["code"] != "catching_up"
                    # A peer that asks for a wait has yet to say anything about the request.
                    tried -= bool(asked)
            if tries.cut_off and not (tries.in_doubt or tries.alone or tries.has_strayed or asked):
                # A peer that is not ready could leave the write in doubt, and then none could take it alone.
                tries.cut_off.append(url)
                ready = self._ready([other for other in self._urls if other not in tries.cut_off], url)
                self._prefer(ready or tries.cut_off[:1])
                tries.alone, lacking = not ready, None
                continue
            if not asked and not tries.alone:
                self._demote(url)
            if is_silent and tried < peers and self._heard_at < first_began and not self._any_answers(deadline):
                raise _marked(Unreachable(cause), uncertain)
            # Otherwise the peer has named others.
            if not asked and tried < peers and self._urls[:1] == next_in_turn:
                left.append(url)
                self._move_on(left, has_answered)
            if lacking and tried >= peers:
                raise unsaved or _marked(lacking, uncertain)
            if asked or tried >= peers:
                # At random, so that clients that failed together do not try again together.
                wait = asked or pause * random.uniform(0.5, 1.5)
                if time.monotonic() + wait >= deadline:
                    raise unsaved or _marked(Overloaded(cause, asked) if asked else Unreachable(cause), uncertain)
                time.sleep(wait)
                pause = min(2 * pause, LONGEST_PAUSE)

    def _note_answer(self, url: str, took: float) -> None:
        """The call may have waited, so it can only show that the line is shorter."""
        self._answered_at = self._heard_at = time.monotonic()
        self._round_trip = min(self._round_trip or took, took)
        self._last = url, min(PULSE, max(QUICKEST_PULSE, took * PULSE_MARGIN))

    def _allowance(self) -> float:
        """What the line adds to a limit."""
        return min(MOST_ALLOWED, ROUND_TRIPS * (self._round_trip or 0))

    def _attempt(
        self,
        url: str,
        method: str,
        route: str,
        body: bytes | None,
        tries: _Tries,
        pulse: float,
        limit: float,
        overdue: float,
    ) -> tuple[int, Json]:
        answer: Future[urllib3.BaseHTTPResponse] = Future()
        parts: list[bytes] = []
        # The limit on connecting also covers sending.
        sending = PER_BYTE * len(body or b"")
        # A health call queues behind the upload.
        limit = max(limit, self._allowance()) + min(sending, MOST_ALLOWED)
        timeout = urllib3.Timeout(connect=CONNECT_TIMEOUT + sending, read=READ_TIMEOUT + sending)
        stays = not self._patience or tries.has_moved or tries.in_doubt or tries.cut_off
        headers = self._headers if stays else {**self._headers, "Retract-Movable": "1"}
        if tries.alone and tries.peer:
            headers = {**headers, "Retract-Alone-On": tries.peer}
        if tries.in_doubt and route == "/v1/sweeps":
            headers = {**headers, "Retract-Resent": "1"}

        def send() -> None:
            try:
                response = self._pools.to(url).request(
                    method, url + tries.add_to(route), body, headers=headers, timeout=timeout, preload_content=False
                )
                parts.extend(response.stream(8192))
                answer.set_result(response)
            except Exception as error:  # noqa: BLE001 - the calling thread raises it
                answer.set_exception(error)

        # A daemon, so that a request to a silent peer cannot keep the program from ending.
        threading.Thread(target=send, daemon=True).start()
        due = time.monotonic() + overdue + sending
        while not wait([answer], pulse).done:
            arrived = len(parts)
            if not arrived and time.monotonic() >= due + self._allowance():
                raise _Overdue("its answer is overdue")
            # A reply may fill a thin line and leave no room for the health call.
            if not self._probe(url, limit) and not answer.done() and len(parts) == arrived:
                raise TimeoutError("it has gone silent")
        response = answer.result()
        if fitter := response.headers.get("Retract-Elsewhere", "").split():
            self._learn(fitter)
            self._prefer(fitter)
            tries.has_moved = True
        reply = _read(url, response.status, b"".join(parts))
        if after := response.headers.get(AFTER):
            reply[AFTER] = after
        return response.status, reply

    def _probe(self, url: str, limit: float) -> urllib3.BaseHTTPResponse | None:
        """A health call waits for nothing, so its time is the line's."""
        asked = time.monotonic()
        try:
            reply = self._pools.to(url).request("GET", f"{url}/v1/health", timeout=urllib3.Timeout(total=limit))
        except HTTPError:
            return None
        self._heard_at = time.monotonic()
        self._round_trip = self._heard_at - asked
        return reply

    def _any_answers(self, deadline: float) -> bool:
        """After a first silence, which may be the peer's or the line's. The first answer measures the line."""
        urls, ended = self._urls[:PROBES_AT_ONCE], threading.Event()
        limit = max(deadline - time.monotonic(), _slowest_answer(urls[0]))

        def ask(url: str, pause: float) -> None:
            while not ended.wait(pause) and not self._probe(url, limit):
                pause = LONGEST_PAUSE * random.uniform(0.5, 1.5)
            ended.set()

        for place, url in enumerate(urls):
            threading.Thread(target=ask, args=(url, STAGGER * place), daemon=True).start()
        try:
            return ended.wait(limit)
        finally:
            ended.set()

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


def _slowest_answer(url: str) -> float:
    """How long a new connection's first answer takes on the longest line."""
    return LONGEST_ROUND_TRIP * (3 if url.startswith("https:") else 2)


def _read(url: str, status: int, body: bytes) -> Json:
    try:
        reply = json.loads(body)
    except ValueError:
        reply = None
    if isinstance(reply, dict) and _is_a_peers(status, reply):
        return reply
    if status in PROXY_REFUSALS:
        code, cause = PROXY_REFUSALS[status]
        return {"error": {"code": code, "message": f"{cause} for a proxy in front of {url}"}}
    if status >= 500:
        # A proxy in front of a dead peer answers so.
        raise HTTPError(f"status {status}")
    raise _Stranger(f"{url} is not a Retract peer: it answered with status {status}")


def _was_not_sent(error: Exception) -> bool:
    """Other errors of TLS can come while the reply is read."""
    if isinstance(error, ProxyError):
        # It says so of a refused tunnel, and of some failures in the middle of a reply.
        return isinstance(error.original_error, ConnectTimeoutError)
    distrusted = isinstance(error, SSLError) and any(isinstance(cause, ssl.CertificateError) for cause in error.args)
    return distrusted or isinstance(error, ConnectTimeoutError | _Absent)


def _is_a_peers(status: int, reply: Json) -> bool:
    if status < 300:
        return any(all(field in reply for field in shape) for shape in SHAPES)
    error = reply.get("error")
    if not isinstance(error, dict) or error.get("code") != ONLY_CODES.get(status, error.get("code")):
        return False
    return status >= 400 and all(isinstance(error.get(field), str) for field in ("code", "message"))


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
