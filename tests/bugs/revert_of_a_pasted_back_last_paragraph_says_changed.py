"""Lee cuts the last paragraph and pastes it back. The revert of that says `changed: true`, and the text is the same.
In the control the paragraph is not the last."""

from _by_hand import ADA, a, move_by_hand
from _cluster import text
from _peers import give_up, new, ok, verdict


def story(rest):
    doc = new(a, ADA, f"Seller ships goods.\n\nBuyer pays the tax.\n\nBoth keep records.\n{rest}")[0]
    run = move_by_hand(doc, "Both keep records.", "tax.", "\n\n")
    before, reply = text(a, doc), ok(a, ADA, doc + "/reverts", {"run": run})
    print(reply["changed"], before != text(a, doc), reply.get("hunks"), reply.get("moved"))
    return reply["changed"] != (before != text(a, doc))


if story("\nBoth sign here.\n"):
    give_up("the control")
verdict(story(""))
