"""Ada is removed from a document that her agent made, and reads on through a new agent of the same name.

In the control she made it herself.
"""

from _cluster import ADA, ADMIN, edit, servers, text_or_error
from _peers import call, end, need, new, ok, token

p, BOB = servers()[0], token("bob")
ok(p, BOB, "/me")


def agent() -> str:
    return ok(p, ADA, "/tokens", {"name": "Claude"})["token"]


def reads_on(creator: str) -> bool:
    doc = new(p, creator, "Plan.", authors=["bob"])[0]
    ok(p, ADMIN, doc + "/share", {"remove": ["ada"]})
    need(edit(p, BOB, doc, "Plan", "LATER")[0] == 200, "the edit failed")
    need(call(p, ADA, doc)[0] == 403, "she was not removed")
    return isinstance(text_or_error(p, doc, agent()), str)


need(not reads_on(ADA), "the control is wrong")
end("a token made after her removal reads the document" if reads_on(agent()) else "")
