"""Writing: every edit belongs to a run, which a reviewer can take back."""

from collections.abc import Callable, Sequence
from dataclasses import asdict, dataclass
from types import TracebackType
from typing import Self

from .decoding import decode
from .errors import Refused, RetractError, Unsaved
from .replies import ClauseText, Doc, EditReply, RunClosed
from .transport import Json


@dataclass(frozen=True)
class Quote:
    """Replaces a passage that occurs once in the document, or in one clause."""

    find: str
    replace: str
    clause: str | None = None


@dataclass(frozen=True)
class Rewrite:
    """The whole new text of the document or of one clause. The peer works out which words changed."""

    text: str
    clause: str | None = None


@dataclass(frozen=True)
class Splice:
    at: int
    delete: int = 0
    insert: str = ""


class Run:
    """An open run, for one thread. Leaving its `with` block closes it; the edits stay, also after an exception."""

    def __init__(self, write: Callable[..., Json], id: str, version: str) -> None:
        self.id = id
        self.version = version
        """The text as this run's last edit left it, which is the next edit's base unless that names another."""
        self._write = write

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, _: TracebackType | None) -> None:
        try:
            self.close()
        except RetractError as failure:
            if error is None:
                raise
            error.add_note(f"Run {self.id} could not be closed either: {failure}")

    def replace(self, find: str, replace: str, *, clause: str | None = None, key: str | None = None) -> EditReply:
        return self.edit([Quote(find, replace, clause)], key=key)

    def rewrite(self, seen: Doc | ClauseText, text: str, *, key: str | None = None) -> EditReply:
        """Replaces a text that was read, without undoing what others have written since."""
        clause = seen.clause.name if isinstance(seen, ClauseText) else None
        return self.edit([Rewrite(text, clause)], base=seen.version, key=key)

    def edit(
        self, edits: Sequence[Quote | Rewrite | Splice], *, base: str | None = None, key: str | None = None
    ) -> EditReply:
        """Applies the edits in order, all or nothing. Offsets and whole texts refer to `base`."""
        try:
            return self._send(edits, base or self.version, key)
        except Refused as error:
            # A peer that is out of touch with a replica places quotes only at their base, and names a newer one.
            moved = error.code == "no_match" and error.edit is None and not error.uncertain
            if not (moved and error.version and all(isinstance(edit, Quote) for edit in edits)):
                raise
            return self._send(edits, error.version, key)

    def _send(self, edits: Sequence[Quote | Rewrite | Splice], base: str, key: str | None) -> EditReply:
        try:
            reply = self._write("edits", edits=[asdict(edit) for edit in edits], run=self.id, base=base, key=key)
        except Unsaved as error:
            self.version = error.reply["version"]
            raise
        self.version = reply["version"]
        return decode(EditReply, reply)

    def close(self) -> RunClosed:
        return decode(RunClosed, self._write("runs", self.id, "close"))
