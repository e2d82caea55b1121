"""Two parties return one sent file with its words unchanged, each with a comment. Ada's import of Acme's file gets `cut_off`. After the
heal Bob imports Tern's. Ada's retry is told `repeated` and `saved`, and Acme's comment is nowhere. The control has no first try."""

# needs: time

import base64
import io
import time
import zipfile

from _cluster import cluster, cut, heal, settle
from _peers import give_up, new, ok, strand, token, verdict

ADA, BOB, P = token("ada"), token("bob"), cluster(3)


def reply(sent, party, words):
    """Their file, in which a comment of theirs stands in the place of ours."""
    with zipfile.ZipFile(out := io.BytesIO(), "w") as file:
        for name in sent.namelist():
            file.writestr(name, sent.read(name).decode().replace("Agreed?", words).replace('"ada"', f'"{party}"'))
    return {"docx": base64.b64encode(out.getvalue()).decode(), "from": party, "key": party}


def has_both(is_cut):
    doc, _ = new(P[0], ADA, "Pay in 30 days.\n")
    ok(P[0], ADA, doc + "/comments", {"find": "30", "text": "Agreed?", "shared": True})
    sent = zipfile.ZipFile(io.BytesIO(base64.b64decode(ok(P[0], ADA, doc + "/exports", {"to": "Acme"})["docx"])))
    bodies = [reply(sent, "Acme", "We refuse this."), reply(sent, "Tern", "Fine by us.")]
    settle(P)
    if is_cut:
        cut(P[:1], P[1:])
        strand(P[0], ADA, doc + "/imports", bodies[0])
        heal()
        settle(P)
        time.sleep(4)
    ok(P[1], BOB, doc + "/imports", bodies[1])
    told = ok(P[0], ADA, doc + "/imports?resent=true", bodies[0])
    settle(P)
    said = [it["text"] for it in ok(P[0], ADA, doc + "/comments")["comments"]]
    senders = [it["from"] for it in ok(P[0], ADA, doc + "/versions")["versions"] if it.get("from")]
    print(f"cut {is_cut}: repeated {told['repeated']}, saved {told['saved']}", said, senders)
    return {"We refuse this.", "Fine by us."} <= set(said)


has_both(False) or give_up("the control")
verdict(not has_both(True))
