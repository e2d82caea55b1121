"""Claims that nobody signed are checked too, so any bearer learns which names are revoked."""

# open: token-check

import base64
import json

from _peers import call, ok, token, up, verdict

peer, lee = up()[0], token("Lee")
token("Eve")
ok(peer, token("admin", "admin"), "/tokens/revoke", {"author": "Eve"})
prefix, own, _ = lee.split(".")
claims = json.loads(base64.urlsafe_b64decode(own + "=="))


def ask(author):
    made_up = base64.urlsafe_b64encode(json.dumps({**claims, "author": author}).encode()).decode().rstrip("=")
    return call(peer, lee, f"/tokens/check?claims={prefix}.{made_up}")


answers = ask("Eve"), ask("Kim")
print(answers)
verdict(answers[0] != answers[1])
