"""The calls that concern one document."""

from collections.abc import Iterator
from datetime import datetime
from typing import Any

from . import replies
from .decoding import decode
from .run import Run
from .transport import Json, Transport


class Document:
    """A handle on one document. Its reads show its own latest saved write, on whichever peer."""

    def __init__(self, transport: Transport, id: str, written: str | None) -> None:
        self.id = id
        self._transport = transport
        self._written = written

    def _get(self, *path: str, **query: Any) -> Json:
        return self._transport.get(["docs", self.id, *path], after=self._written, **query)

    def _write(self, *path: str, **body: Any) -> Json:
        reply = self._transport.write(["docs", self.id, *path], **body)
        # An unsaved version may die with its peer, and no other could then answer a read that waits for it.
        if reply["saved"] and not body.get("dry_run"):
            self._written = reply.get("version", self._written)
        return reply

    def read(self, at: str | None = None) -> replies.Doc:
        """The present text, or that at an earlier version or change."""
        return decode(replies.Doc, self._get(at=at))

    def outline(self) -> replies.Outline:
        return decode(replies.Outline, self._get("outline"))

    def clause(self, name: str) -> replies.ClauseText:
        """One clause, by its number or title."""
        return decode(replies.ClauseText, self._get("clauses", name))

    def search(self, phrase: str, limit: int | None = None) -> replies.Matches:
        return decode(replies.Matches, self._get("search", q=phrase, limit=limit))

    def changes(self, since: str) -> replies.Changes:
        return decode(replies.Changes, self._get("changes", since=since))

    def rename(self, title: str) -> replies.Receipt:
        return decode(replies.Receipt, self._write("rename", title=title))

    def share(self, authors: list[str] | None) -> replies.Receipt:
        """Restricts the document to these authors and the caller, or with `None` opens it to everyone."""
        return decode(replies.Receipt, self._write("share", authors=authors))

    def run(self, label: str) -> Run:
        """Opens a run. Use it in a `with` block, which closes it."""
        opened = self._write("runs", label=label)
        return Run(self._write, opened["run"], opened["version"])

    def runs(self, author: str | None = None) -> Iterator[replies.RunInfo]:
        """Newest first."""
        runs = self._transport.pages(["docs", self.id, "runs"], "runs", author=author, after=self._written)
        return (decode(replies.RunInfo, run) for run in runs)

    def passages(self, run: str) -> list[replies.Passage]:
        """A run as readable changes, in document order."""
        return decode(list[replies.Passage], self._get("runs", run, "passages")["passages"])

    def revert(
        self,
        run: str,
        *,
        passages: list[str] | None = None,
        clause: str | None = None,
        through: str | None = None,
        include_unseen: bool = False,
        reason: str = "",
        dry_run: bool = False,
    ) -> replies.RevertReply:
        """Takes back a run, or only some of its passages, or those in one clause."""
        part = {"passages": passages, "clause": clause, "through": through, "include_unseen": include_unseen}
        return decode(replies.RevertReply, self._write("reverts", run=run, reason=reason, dry_run=dry_run, **part))

    def revert_span(self, first: str, last: str, *, reason: str = "", dry_run: bool = False) -> replies.RevertReply:
        """Takes back two changes of one run, and its edits between them."""
        reply = self._write("reverts", first=first, last=last, reason=reason, dry_run=dry_run)
        return decode(replies.RevertReply, reply)

    def revert_author(
        self,
        author: str,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        reason: str = "",
        dry_run: bool = False,
    ) -> replies.RevertReply:
        """Takes back every run that the author began in that time."""
        reply = self._write("reverts", author=author, since=since, until=until, reason=reason, dry_run=dry_run)
        return decode(replies.RevertReply, reply)

    def undo(self, revert: str, reason: str = "") -> replies.RevertReply:
        return decode(replies.RevertReply, self._write("reverts", revert, "undo", reason=reason))

    def report(self, revert: str) -> replies.Report:
        return decode(replies.Report, self._get("reverts", revert))
