"""What peers answer. Offsets index Python strings, and times are milliseconds since 1970."""

from dataclasses import dataclass, fields, is_dataclass
from types import UnionType
from typing import Any, Literal, TypeVar, cast, get_args, get_origin

T = TypeVar("T")

AuthorKind = Literal["person", "agent", "admin"]
State = Literal["reverted", "restored"]
KeptKind = Literal["not_restored", "already_removed", "not_removed", "stranded"]
SweptState = Literal["pending", "reverted", "restored", "failed"]


@dataclass(frozen=True)
class Replica:
    """A peer that holds a document."""

    peer: str
    machine: str
    url: str
    in_touch: bool


@dataclass(frozen=True)
class Doc:
    """A document's whole text at one version."""

    id: str
    title: str
    text: str
    version: str
    replicas: list[Replica]
    authors: list[str] | None


@dataclass(frozen=True)
class DocSummary:
    """A document as a list shows it."""

    id: str
    title: str
    updated_ms: int
    restricted: bool


@dataclass(frozen=True)
class Receipt:
    """The reply to a write that has nothing else to tell."""

    version: str
    saved: bool


@dataclass(frozen=True)
class Excerpt:
    """A stretch of a document, with a few words on each side."""

    at: int
    text: str
    before: str
    after: str
    clause: str | None


@dataclass(frozen=True)
class Matches:
    """The first matches of a search, and how many there are."""

    version: str
    matches: list[Excerpt]
    total: int


@dataclass(frozen=True)
class Hunk:
    """One difference between two texts. `at` is an offset into the older."""

    at: int
    removed: str
    inserted: str
    before: str
    after: str


@dataclass(frozen=True)
class Changes:
    """How the present text differs from an earlier one."""

    version: str
    hunks: list[Hunk]


@dataclass(frozen=True)
class Clause:
    """A heading or a numbered clause. `name` is what to call it in a request."""

    name: str
    title: str
    level: int
    at: int
    len: int


@dataclass(frozen=True)
class Outline:
    """A document's clauses, in order."""

    version: str
    title: str
    len: int
    clauses: list[Clause]


@dataclass(frozen=True)
class ClauseText:
    """One clause's text at one version."""

    version: str
    clause: Clause
    text: str


@dataclass(frozen=True)
class Signed:
    """Who made a revert or an undo, when and why."""

    revert: str
    author: str
    kind: AuthorKind
    reason: str
    time_ms: int


@dataclass(frozen=True)
class EditReply:
    """`changed` is false if the text stayed as it was. `reverted_by` tells of reverts of a part of the run."""

    change: str
    run: str
    version: str
    saved: bool
    changed: bool
    repeated: bool
    reverted_by: list[Signed]


@dataclass(frozen=True)
class RunClosed:
    """`first` and `last` are the run's first and last changes, if it has any."""

    run: str
    first: str | None
    last: str | None
    saved: bool
    reverted_by: list[Signed]


@dataclass(frozen=True)
class RunInfo:
    """One author's stretch of work in one document."""

    run: str
    author: str
    kind: AuthorKind
    label: str
    first: str | None
    last: str | None
    edits: int
    inserted: int
    deleted: int
    open: bool
    reverted: bool
    reverted_by: list[Signed]
    started_ms: int
    closed_ms: int | None


@dataclass(frozen=True)
class Passage:
    """One change that a run made, in whole words. It can be taken back alone."""

    id: str
    at: int
    len: int
    original: str
    written: str
    present: str
    before: str
    after: str
    clause: str | None
    reverted: bool


@dataclass(frozen=True)
class Responsible:
    """An author, and the change of theirs that made a revert leave a place alone."""

    author: str
    change: str


@dataclass(frozen=True)
class Kept:
    """A place that a revert left alone."""

    id: str
    kind: KeptKind
    text: str
    at: int
    len: int
    by: list[Responsible]
    settled_by: str | None


@dataclass(frozen=True)
class RevertReply:
    """A revert, an undo or a preview. Only a preview has `hunks`, and it has no `revert`."""

    revert: str | None
    state: State
    version: str
    saved: bool
    kept: list[Kept]
    runs: list[str]
    changed: bool
    hunks: list[Hunk]
    undone_by: Signed | None


@dataclass(frozen=True)
class Report:
    """A revert, with what it leaves alone as things stand now."""

    revert: str
    author: str
    reason: str
    time_ms: int
    state: State
    runs: list[str]
    undone_by: Signed | None
    version: str
    kept: list[Kept]


@dataclass(frozen=True)
class SweptDoc:
    """What a sweep did in one document."""

    doc: str
    title: str
    state: SweptState
    revert: str | None
    runs: list[str]
    edits: int
    kept: list[Kept]
    saved: bool


@dataclass(frozen=True)
class Sweep:
    """One author's runs taken back across documents. Resume it until it is `complete`."""

    sweep: str | None
    complete: bool
    docs: list[SweptDoc]
    unreachable: list[str]


def decode(kind: type[T], json: Any) -> T:
    """Ignores fields that are newer than this client. A peer may leave out an empty list or a null."""
    return cast(T, _decode(kind, json))


def _decode(kind: Any, json: Any) -> Any:
    if get_origin(kind) is list:
        return [_decode(get_args(kind)[0], item) for item in json or []]
    if isinstance(kind, UnionType):
        return None if json is None else _decode(get_args(kind)[0], json)
    if isinstance(kind, type) and is_dataclass(kind):
        return kind(**{field.name: _decode(field.type, json.get(field.name)) for field in fields(kind)})
    return json
