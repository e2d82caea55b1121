"""At 1 Mbit/s with round trips of 2 s, a new Python client cannot create a document of 550,000 characters on three healthy peers.

It takes each peer for silent while the upload is under way, and begins another. The threads of the attempts that it gave up
go on sending, so they share the line. It sends over three times the bytes, and raises `Unreachable`.

`--control` gives the client one URL, so that it has no peer to hurry on to."""
# needs: time

import sys
import time

from _peers import token
from _slow_line import carried, far_cluster
from _user import Cases, python_client

_, urls = far_cluster(round_trip=2)
retract, cases, began = python_client(), Cases(), time.time()
client = retract.Client(urls[:1] if "--control" in sys.argv else urls, token("Lee"))
try:
    outcome = client.create("Terms", "The Buyer pays each invoice within thirty days of it.\n\n" * 10_000).id
except retract.RetractError as error:
    outcome = error
cases.check(f"after {time.time() - began:.0f} s and {carried[0]:,} bytes", outcome, isinstance(outcome, str))
cases.end()
