"""The calls that concern the whole cluster."""

import base64
import os
from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Any, Literal

from .decoding import decode
from .document import Document
from .firm import Firm
from .replies import DocCreated, DocSummary, FoundDoc, QueuedRun, Sweep
from .transport import Transport


class Client:
    """One author's way into a cluster. Threads may share it.

    A call goes on trying peers for `patience` seconds. A write returns once it is on two machines, unless
    `accept_unsaved` settles for one, as on a laptop that is offline. `ca_file` names a private certificate authority.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        patience: float = 15,
        # Lets a write return while no second machine is in reach. The gain was not measured. Off because losing the one
        # machine would lose the write. Turn it on for a laptop that may be offline, and read each reply's `saved`. See
        # journal/saved-rule.md.
        accept_unsaved: bool = False,
        ca_file: str | None = None,
    ) -> None:
        urls = urls.split(",") if isinstance(urls, str) else urls
        self._transport = Transport(urls, token, patience, accept_unsaved, ca_file)
        self.firm = Firm(self._transport)

    @staticmethod
    def from_env() -> "Client":
        """From `RETRACT_URL`, which may list several peers with commas, and `RETRACT_TOKEN`."""
        if missing := [name for name in ("RETRACT_URL", "RETRACT_TOKEN") if not os.environ.get(name)]:
            raise ValueError(f"set {' and '.join(missing)}")
        return Client(os.environ["RETRACT_URL"], os.environ["RETRACT_TOKEN"])

    def create(
        self,
        title: str,
        text: str = "",
        *,
        replicas: int | None = None,
        authors: list[str] | None = None,
        matter: str | None = None,
        key: str | None = None,
    ) -> Document:
        """Makes a document, restricted to `authors` if they are given. The same `key` gives the same document."""
        reply = self._transport.write(
            ["docs"], key, title=title, text=text, replicas=replicas, authors=authors, matter=matter
        )
        return Document(self._transport, reply["id"], reply["version"] if reply["saved"] else None)

    def copy(self, original: str, title: str = "", *, matter: str | None = None, key: str | None = None) -> Document:
        """Makes a document of another's present text, with its matter and list, and without history or comments."""
        reply = self._transport.write(["docs"], key, title=title, copy=original, matter=matter)
        return Document(self._transport, reply["id"], reply["version"] if reply["saved"] else None)

    def import_word(
        self,
        title: str,
        docx: bytes,
        *,
        sender: str | None = None,
        replicas: int | None = None,
        authors: list[str] | None = None,
        matter: str | None = None,
        key: str | None = None,
    ) -> tuple[Document, DocCreated]:
        """Makes a document of a Word file. The reply has the runs of its tracked changes, and any warnings."""
        file: dict[str, Any] = {"docx": base64.b64encode(docx).decode(), "from": sender, "matter": matter}
        reply = self._transport.write(["docs"], key, title=title, replicas=replicas, authors=authors, **file)
        created = decode(DocCreated, reply)
        return Document(self._transport, created.id, created.version if created.saved else None), created

    def document(self, id: str) -> Document:
        return Document(self._transport, id, None)

    def documents(
        self, title: str | None = None, *, matter: str | None = None, trashed: bool = False
    ) -> Iterator[DocSummary]:
        """The documents whose title holds these words, the latest changed first.

        If a peer did not answer, it raises `Incomplete` after the last of them.
        """
        # A document that is edited meanwhile can be on two pages.
        seen: set[str] = set()
        for doc in self._transport.pages(["docs"], "docs", q=title, matter=matter, trashed="true" if trashed else None):
            if doc["id"] not in seen:
                seen.add(doc["id"])
                yield decode(DocSummary, doc)

    def active(self, since_ms: int, *, wait_ms: int | None = None) -> Iterator[DocSummary]:
        """The documents with a change of any kind after that time. If there is none, it waits so long for one."""
        found = self._transport.pages(["docs"], "docs", active_since=since_ms, wait_ms=wait_ms)
        return (decode(DocSummary, doc) for doc in found)

    def search(self, phrase: str, *, matter: str | None = None) -> Iterator[FoundDoc]:
        """The documents that have a phrase, the latest changed first. It may raise `Incomplete` too."""
        return (decode(FoundDoc, doc) for doc in self._transport.pages(["search"], "docs", q=phrase, matter=matter))

    def review(
        self,
        *,
        author: str | None = None,
        kind: Literal["agent", "outside"] | None = None,
        task: str | None = None,
        matter: str | None = None,
        since: datetime | None = None,
    ) -> Iterator[QueuedRun]:
        """The runs of agents and outsiders that wait for a reviewer, newest first. It may raise `Incomplete` too."""
        only = {"author": author, "kind": kind, "task": task, "matter": matter}
        runs = self._transport.pages(["review"], "runs", since=since and int(since.timestamp() * 1000), **only)
        return (decode(QueuedRun, run) for run in runs)

    def sweep(
        self,
        author: str,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        task: str | None = None,
        matter: str | None = None,
        spare_accepted: bool = False,
        reason: str = "",
        dry_run: bool = False,
        previewed: str | None = None,
    ) -> Sweep:
        """Takes back the runs that an author began in that time, in every document.

        With a dry run's `preview` as `previewed`, it takes back nothing that the dry run did not list.
        """
        self._transport.leave_cut_off_peer()
        reply = self._transport.write(
            ["sweeps"],
            author=author,
            since=since,
            until=until,
            task=task,
            matter=matter,
            spare_accepted=spare_accepted,
            reason=reason,
            dry_run=dry_run,
            previewed=previewed,
        )
        return decode(Sweep, reply)

    def resume_sweep(
        self, sweep: str, *, unsure: Literal["take", "leave"] | None = None, previewed: str | None = None
    ) -> Sweep:
        """Does what is left. With `unsure`, it also takes or leaves the work that the sweep lists as that.

        With the `preview` of the reply that listed it as `previewed`, work that has turned up since stays unsure.
        """
        self._transport.leave_cut_off_peer()
        return decode(Sweep, self._transport.post(["sweeps", sweep, "resume"], unsure=unsure, previewed=previewed))

    def undo_sweep(self, sweep: str) -> Sweep:
        self._transport.leave_cut_off_peer()
        return decode(Sweep, self._transport.write(["sweeps", sweep, "undo"]))
