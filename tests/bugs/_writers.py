"""Edits at the start of a document, and where they are kept."""

import os
import threading

from _peers import call


def prepend(p, tok, D, base, text, query="", **more):
    return call(p, tok, D + "/edits" + query, {"base": base, "edits": [{"at": 0, "delete": 0, "insert": text}], **more})


def homes(reply):
    return sorted(it["machine"] for it in reply["replicas"] if not it["machine"].startswith("laptop"))


def rewrite_on(p, tok, D, base, size, **more):
    """Replaces a passage of `size` characters again and again, each time once the last is answered. Gives the count by status."""
    counts = {}

    def work(base=base, had=0):
        for _ in range(2000):
            status, reply = call(
                p,
                tok,
                D + "/edits",
                {"base": base, "edits": [{"at": 0, "delete": had, "insert": os.urandom(size // 2).hex()}], **more},
            )
            counts[status] = counts.get(status, 0) + 1
            if status not in (200, 202):
                return
            base, had = reply["version"], size

    threading.Thread(target=work, daemon=True).start()
    return counts
