"""The calls that concern one document."""

import base64
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from datetime import datetime
from typing import Any, TypedDict, TypeVar, Unpack

from . import replies
from .decoding import decode
from .errors import ClusterBehind, Refused, RetractError
from .run import Edit, Run, form
from .transport import AFTER, Json, Transport

# What a peer answers when it lacks a version, a run or the whole document.
# Each write that runs beside others adds a version to the next call's URL, so further ones wait their turn.
WRITES_AT_ONCE = 128
LACKING = ("missing_changes", "not_found")
# The attribute in which a spot keeps the version of the reply that listed it.
READ_AT = "_read_at"

WithSpots = TypeVar("WithSpots", replies.Places, replies.Report, replies.RevertReply)


class RevertOptions(TypedDict, total=False):
    reason: str
    dry_run: bool
    """Changes nothing. The reply's `contested` passages have their `readings` under each choice."""
    contested: replies.Choice
    """What becomes of the passages that others have since edited: `exact`, `keep` or `original`."""
    choices: dict[str, replies.Choice]
    """The same for single passages, by their `id`."""
    previewed: str
    """The `version` of the dry run. The reply's `moved` says if the text has changed there since."""
    skip_report: bool
    """Answers as soon as the revert is saved, with no report. Get that from `report`."""


def _dated(reply: WithSpots) -> WithSpots:
    # The revert itself changes the places that its dry run listed.
    for spot in reply.spots if getattr(reply, "revert", True) else []:
        vars(spot)[READ_AT] = reply.version
    return reply


class Document:
    """A handle on one document. Its calls come after its own saved writes, on whichever peer."""

    def __init__(self, transport: Transport, id: str, written: str | None) -> None:
        self.id = id
        self._transport = transport
        # Together they hold every saved write. There are several only after writes that ran side by side.
        self._versions = dict.fromkeys([written] if written else [])
        self._turns = threading.Semaphore(WRITES_AT_ONCE)

    @property
    def _written(self) -> str | None:
        return ",".join(list(self._versions)) or None

    def _get(self, *path: str, **query: Any) -> Json:
        with self._explaining():
            return self._transport.get(["docs", self.id, *path], after=self._written, **query)

    def _pages(self, field: str, **query: Any) -> Iterator[Json]:
        with self._explaining():
            yield from self._transport.pages(["docs", self.id, field], field, after=self._written, **query)

    @contextmanager
    def _explaining(self) -> Iterator[None]:
        """Finds out whether what a peer lacks is this handle's own write, or only something that the call named."""
        try:
            yield
        except Refused as error:
            if self._written and error.code in LACKING:
                try:
                    self._transport.get(["docs", self.id], brief="true", after=self._written, wait_ms=1000)
                except RetractError as probe:
                    if isinstance(probe, Refused) and probe.code in LACKING:
                        behind = ClusterBehind(probe, self._written)
                        behind.uncertain = error.uncertain
                        raise behind from None
            raise

    def _write(self, *path: str, **body: Any) -> Json:
        with self._turns:
            return self._write_now(*path, **body)

    def _write_now(self, *path: str, **body: Any) -> Json:
        earlier = list(self._versions)
        # An edit waits for its own base, unless it is a repeat.
        after = None if earlier == [body.get("base")] and not body.get("key") else ",".join(earlier)
        with self._explaining():
            reply = self._transport.write(["docs", self.id, *path], after=after, **body)
        # A proxy may drop the header. An unsaved version may die with its peer, and a file's may be an older one.
        named = reply.get("after" if path[0] in ("exports", "imports") else "version")
        if version := reply.pop(AFTER, named if reply["saved"] and not body.get("dry_run") else None):
            self._versions[version] = None
            for held in set(earlier) - {version}:
                self._versions.pop(held, None)
        return reply

    def read(self, at: str | None = None, *, view: replies.View | None = None) -> replies.Doc:
        """The present text, or that at a version, a change, `name:NAME`, `time:TIME` or `original`."""
        return decode(replies.Doc, self._get(at=at, view=view))

    def outline(self) -> replies.Outline:
        return decode(replies.Outline, self._get("outline"))

    def clause(self, name: str, *, view: replies.View | None = None) -> replies.ClauseText:
        """One clause, by its number or title."""
        return decode(replies.ClauseText, self._get("clauses", name, view=view))

    def paragraphs(
        self, at: str | None = None, *, start: int | None = None, end: int | None = None
    ) -> replies.Paragraphs:
        """Each line with its number, style, cell, format and objects."""
        return decode(replies.Paragraphs, self._get("paragraphs", at=at, start=start, end=end))

    def export_word(
        self,
        *,
        at: str | None = None,
        since: str | None = None,
        to: str | None = None,
        comments: bool = True,
        confirm: bool = False,
        dry_run: bool = False,
    ) -> tuple[bytes, replies.Exported]:
        """A Word file, and the reply with its warnings. `since` makes it a redline, and `to` names the version `sent`."""
        shared = "shared" if comments else "none"
        reply = self._write(
            "exports", at=at, since=since, to=to, comments=shared, confirm=confirm or None, dry_run=dry_run
        )
        return base64.b64decode(reply.pop("docx", "")), decode(replies.Exported, reply)

    def import_reply(
        self, docx: bytes, sender: str, *, base: str | None = None, dry_run: bool = False
    ) -> replies.Imported:
        """Takes in a Word file that has come back, as runs on the version that was sent in it, or on `base`."""
        file = {"docx": base64.b64encode(docx).decode(), "from": sender}
        return decode(replies.Imported, self._write("imports", base=base, dry_run=dry_run, **file))

    def name_sender(self, sender: str) -> replies.Receipt:
        """Says who sent the first file, if its import did not. That party gets the file back whole."""
        return decode(replies.Receipt, self._write("sender", **{"from": sender}))

    def search(self, phrase: str, limit: int | None = None) -> replies.Matches:
        return decode(replies.Matches, self._get("search", q=phrase, limit=limit))

    def changes(self, since: str, until: str | None = None) -> replies.Changes:
        """What differs between two versions, named as for `read`, and who made each difference."""
        return decode(replies.Changes, self._get("changes", since=since, until=until))

    def versions(self) -> Iterator[replies.NamedVersion]:
        """The latest named first."""
        return (decode(replies.NamedVersion, version) for version in self._pages("versions"))

    def name_version(self, name: str, at: str | None = None) -> replies.VersionNamed:
        """Names the present version, or another, for good."""
        return decode(replies.VersionNamed, self._write("versions", name=name, at=at))

    def comments(self) -> Iterator[replies.Thread]:
        """In the text's order."""
        return (decode(replies.Thread, thread) for thread in self._pages("comments"))

    def comment(self, find: str, text: str, *, clause: str | None = None, shared: bool = False) -> replies.Commented:
        """Begins a thread on some words, which must match once."""
        return decode(replies.Commented, self._write("comments", find=find, text=text, clause=clause, shared=shared))

    def reply(self, comment: str, text: str, *, shared: bool = False) -> replies.Commented:
        return decode(replies.Commented, self._write("comments", comment, "replies", text=text, shared=shared))

    def resolve(self, comment: str, resolved: bool = True) -> replies.Receipt:
        return decode(replies.Receipt, self._write("comments", comment, "resolve", resolved=resolved))

    def share_comment(self, comment: str, shared: bool = True) -> replies.Receipt:
        """Marks a comment as one that the other side may see."""
        return decode(replies.Receipt, self._write("comments", comment, "share", shared=shared))

    def delete_comment(self, comment: str) -> replies.Receipt:
        return decode(replies.Receipt, self._write("comments", comment, "delete"))

    def rename(self, title: str) -> replies.Receipt:
        return decode(replies.Receipt, self._write("rename", title=title))

    def access(self) -> replies.Access:
        """Who can open the document, and every change to that, the newest first."""
        access = self._get("access")
        while cursor := access["next"]:
            page = self._get("access", cursor=cursor)
            access["changes"] += page["changes"]
            access["next"] = page["next"]
        return decode(replies.Access, access)

    def share(self, authors: list[str] | None, *, seen: str | None = None) -> replies.Shared:
        """Restricts the document to these authors and the caller, or with `None` opens it to everyone.

        With the `revision` of `access()` as `seen`, it is refused as a `conflict` if access has changed since.
        Without `seen`, so is a list that names someone who was shut out.
        """
        return decode(replies.Shared, self._write("share", authors=authors, seen=seen))

    def amend_access(self, *, add: Sequence[str] = (), remove: Sequence[str] = ()) -> replies.Shared:
        """Lets authors into a restricted document or shuts them out, and leaves the rest of its list as it is."""
        if isinstance(add, str) or isinstance(remove, str):
            raise TypeError("add and remove take lists of names")
        return decode(replies.Shared, self._write("share", add=list(add), remove=list(remove)))

    def file(self, matter: str) -> replies.Receipt:
        """Puts the document in a matter, or moves it to another."""
        return decode(replies.Receipt, self._write("file", matter=matter))

    def trash(self, trashed: bool = True) -> replies.Receipt:
        """Puts the document in the trash, or with `False` takes it out."""
        return decode(replies.Receipt, self._write("trash", trashed=trashed))

    def edit(
        self,
        label: str,
        edits: Sequence[Edit],
        *,
        task: str | None = None,
        note: str | None = None,
        base: str | None = None,
        renumber: bool = False,
        again: bool = False,
        dry_run: bool = False,
        key: str | None = None,
    ) -> replies.EditReply:
        """Opens a run, makes the edits and closes it, all or nothing. A dry run writes nothing, and gives `hunks`."""
        about: Json = {"label": label, "task": task, "note": note, "renumber": renumber or None, "again": again or None}
        reply = self._write("edits", edits=[form(it) for it in edits], base=base, dry_run=dry_run, key=key, **about)
        return decode(replies.EditReply, reply)

    def run(self, label: str, *, task: str | None = None) -> Run:
        """Opens a run. Use it in a `with` block, which closes it. `task` is a name that it shares with others."""
        opened = self._write("runs", label=label, task=task)
        return Run(self._write, self.read, opened["run"], opened["version"])

    def runs(self, author: str | None = None) -> Iterator[replies.RunInfo]:
        """Newest first."""
        return (decode(replies.RunInfo, run) for run in self._pages("runs", author=author))

    def passages(self, run: str) -> list[replies.Passage]:
        """A run as readable changes, in document order."""
        return self.redline(run).passages

    def redline(self, run: str) -> replies.Redline:
        """The same with the run, and the `version` that `accept` takes."""
        return decode(replies.Redline, self._get("runs", run, "passages"))

    def accept(
        self, run: str, previewed: str, *, passages: list[str] | None = None, accepted: bool = True
    ) -> replies.RunAccepted:
        """Accepts the edits that a run, or some of its passages, had at the version that you read."""
        reply = self._write("runs", run, "accept", previewed=previewed, passages=passages, accepted=accepted)
        return decode(replies.RunAccepted, reply)

    def revert(
        self,
        run: str,
        *,
        passages: list[str] | None = None,
        clause: str | None = None,
        through: str | None = None,
        include_unseen: bool = False,
        **options: Unpack[RevertOptions],
    ) -> replies.RevertReply:
        """Takes back a run, or only some of its passages, or those in one clause."""
        return self._revert(
            options, run=run, passages=passages, clause=clause, through=through, include_unseen=include_unseen
        )

    def revert_span(self, first: str, last: str, **options: Unpack[RevertOptions]) -> replies.RevertReply:
        """Takes back two changes of one run, and its edits between them."""
        return self._revert(options, first=first, last=last)

    def revert_author(
        self,
        author: str,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        spare_accepted: bool = False,
        **options: Unpack[RevertOptions],
    ) -> replies.RevertReply:
        """Takes back every run that the author began in that time."""
        return self._revert(options, author=author, since=since, until=until, spare_accepted=spare_accepted)

    def _revert(self, options: RevertOptions, **selection: Any) -> replies.RevertReply:
        return _dated(decode(replies.RevertReply, self._write("reverts", **selection, **options)))

    def undo(self, revert: str, reason: str = "") -> replies.RevertReply:
        """Undoes a revert, a settlement or an undo."""
        return _dated(decode(replies.RevertReply, self._write("reverts", revert, "undo", reason=reason)))

    def reverts(self, author: str | None = None) -> Iterator[replies.Revert]:
        """The reverts, settlements and undos, newest first."""
        return (decode(replies.Revert, revert) for revert in self._pages("reverts", author=author))

    def report(self, revert: str) -> replies.Report:
        return _dated(decode(replies.Report, self._get("reverts", revert)))

    def places(self) -> replies.Places:
        """What nobody has settled yet. `spots` gathers it into decisions, the weightiest first."""
        return _dated(decode(replies.Places, self._get("places")))

    def settle(
        self, place: replies.Spot | str, action: replies.Settlement = "leave", *, previewed: str | None = None
    ) -> replies.Settled:
        """Takes the mark off a whole spot, or off the one entry with this `id`. `undo` takes the reply's `revert`.

        It gets `conflict` if the place was edited since `previewed`, by default the version at which the spot was read.
        """
        id = place if isinstance(place, str) else place.ids[0]
        seen = previewed or getattr(place, READ_AT, None)
        reply = self._write(
            "places", id, "settle", action=action, whole_spot=not isinstance(place, str), previewed=seen
        )
        return decode(replies.Settled, reply)
