"""Eight lawyers who each ask for a redline of 3 million characters end a peer that may use 2 GiB."""

# needs: release, memory

from concurrent.futures import ThreadPoolExecutor

from _peers import call, new, token, up, verdict
from _probes import mib
from _scale import prose

p = up()[0]
lawyers = [token(f"lawyer{n}", "person", "--read-only") for n in range(8)]
doc, _ = new(p, token("ada"), prose(3_000_000)[:3_000_000])


def export(who):
    while (status := call(p, who, doc + "/exports", {"since": "original"}, 300)[0]) == 429:
        pass
    return status


with ThreadPoolExecutor(8) as pool:
    statuses = list(pool.map(export, lawyers))
print(statuses, "peak MiB:", mib(p))
verdict(statuses != [200] * 8)
