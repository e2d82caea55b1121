"""An export fills each short row of a Markdown table up to the widest, so a text of one megabyte ends a peer that may use 2 GiB."""

from _peers import call, new, token, up, verdict
from _probes import alive

p, ada = up()[0], token("ada")
doc, _ = new(p, ada, "|a" * 63 + "|\n" + "|-" * 63 + "|\n" + "|\n" * 500_000)
status, reply = call(p, ada, doc + "/exports", {})
print(status, reply)
verdict(status != 413 or not alive(p))
