"""Times calls, and how long each keeps its peer from answering a neighbour."""

import http.client
import multiprocessing
import statistics
import time
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection

Span = tuple[float, float]


def keep_asking(url: str, pipe: Connection) -> None:
    """In a process of its own, so that the caller's work in Python does not hold it up."""
    peer, waits = http.client.HTTPConnection(url.removeprefix("http://")), []
    while not pipe.poll():
        began = time.monotonic()
        peer.request("GET", "/v1/health")
        peer.getresponse().read()
        waits.append((began, time.monotonic()))
    pipe.send(waits)


class Clock:
    def __init__(self, url: str) -> None:
        self.calls: dict[tuple[str, str], list[Span]] = defaultdict(list)
        self.waits: list[Span] = []
        self.pipe, far_end = multiprocessing.Pipe()
        multiprocessing.get_context("spawn").Process(target=keep_asking, args=(url, far_end), daemon=True).start()

    @contextmanager
    def time(self, interface: str, call: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.calls[interface, call].append((began, time.monotonic()))

    def stop(self) -> None:
        self.pipe.send(None)
        self.waits = self.pipe.recv()

    def median_ms(self, row: tuple[str, str]) -> float:
        return 1000 * statistics.median(end - began for began, end in self.calls[row])

    def others_wait_ms(self, row: tuple[str, str]) -> float:
        """The median, over the calls, of the neighbour's longest wait during each."""

        def longest(began: float, end: float) -> float:
            during = self.waits[max(bisect_left(self.waits, (began,)) - 1, 0) : bisect_left(self.waits, (end,))]
            return max((answered - asked for asked, answered in during), default=0)

        return 1000 * statistics.median(longest(*span) for span in self.calls[row])
