"""A lawyer accepts a run so far. Its next edit is saved in an office that is cut off, on a laptop and one server. A sweep with
`spare_accepted` begins outside. After the heal its resume is `complete`, and that edit, which nobody accepted, stands.
In the control the run was opened on the office's server.
"""

# needs: time

from _cluster import heal, settle
from _peers import give_up, ok, verdict
from _roaming import ADA, BOT, cut_off, is_missed, office, write


def story(origin):
    servers, laptop, doc = office()
    run = ok(servers[origin], BOT, doc + "/runs", {"label": "x"})["run"]
    ok(servers[0], ADA, f"{doc}/runs/{run}/accept", {"previewed": write(servers[origin], doc, run, "post", "fax")})
    settle(servers)
    cut_off(servers, laptop)
    write(laptop, doc, run, "30", "60")
    begun = ok(servers[0], ADA, "/sweeps", {"author": "bot", "spare_accepted": True})
    heal()
    return is_missed(servers, laptop, doc, begun)


story(2) and give_up("the control misses the edit")
verdict(story(0))
