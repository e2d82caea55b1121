"""What peers answer. Offsets index Python strings, and times are milliseconds since 1970.

Generated from docs/openapi.json by generate.py. A newer peer may name a kind that is not listed here.
"""

from dataclasses import dataclass
from typing import Literal

AuthorKind = Literal["person", "agent", "admin"] | str
Code = (
    Literal[
        "bad_request",
        "unauthorized",
        "forbidden",
        "not_found",
        "method_not_allowed",
        "no_match",
        "ambiguous",
        "run_closed",
        "run_reverted",
        "missing_changes",
        "key_reused",
        "conflict",
        "too_large",
        "rate_limited",
        "catching_up",
        "unavailable",
        "internal",
    ]
    | str
)
KeptKind = Literal["not_restored", "already_removed", "not_removed", "stranded"] | str
State = Literal["reverted", "restored"] | str
SweptState = Literal["pending", "reverted", "restored", "failed"] | str


@dataclass(frozen=True)
class Stretch:
    len: int
    writer: int


@dataclass(frozen=True)
class Writer:
    author: str
    kind: AuthorKind
    run: str


@dataclass(frozen=True)
class Authorship:
    """Who wrote each stretch of the present text."""

    stretches: list[Stretch]
    version: str
    writers: list[Writer]


@dataclass(frozen=True)
class Hunk:
    """One difference between two texts. Hunks are in document order, and `at` is an offset into the older text."""

    after: str
    at: int
    before: str
    inserted: str
    removed: str


@dataclass(frozen=True)
class Changes:
    """How the present text differs from an earlier one."""

    hunks: list[Hunk]
    total: int
    version: str


@dataclass(frozen=True)
class Clause:
    """A heading or a numbered clause, with all that is under it."""

    at: int
    len: int
    level: int
    name: str
    title: str


@dataclass(frozen=True)
class ClauseText:
    clause: Clause
    text: str
    version: str


@dataclass(frozen=True)
class DocAtRisk:
    copies: int
    id: str
    title: str
    unsaved: bool
    wanted: int


@dataclass(frozen=True)
class PeerStatus:
    damaged: int
    disk_failure: str | None
    documents: int
    draining: bool
    lag_ms: int
    laptop: bool
    machine: str
    office: str
    peer: str
    short_of_copies: int
    unsaved: int
    up: bool
    url: str


@dataclass(frozen=True)
class ClusterStatus:
    """Answers "is everything safe?"."""

    at_risk: list[DocAtRisk]
    documents: int
    peers: list[PeerStatus]
    safe: bool
    short_of_copies: int
    unsaved: int


@dataclass(frozen=True)
class Replica:
    """A peer that holds a document."""

    in_touch: bool
    machine: str
    peer: str
    url: str


@dataclass(frozen=True)
class Doc:
    authors: list[str] | None
    id: str
    replicas: list[Replica]
    text: str
    title: str
    version: str


@dataclass(frozen=True)
class DocCreated:
    id: str
    replicas: list[Replica]
    saved: bool
    version: str


@dataclass(frozen=True)
class DocSummary:
    id: str
    restricted: bool
    title: str
    updated_ms: int


@dataclass(frozen=True)
class DocList:
    """The cluster's documents that the caller may read, the latest changed first."""

    docs: list[DocSummary]
    next: str | None
    unreachable: list[str]


@dataclass(frozen=True)
class Draining:
    peers: list[str]


@dataclass(frozen=True)
class Signed:
    """Who made a revert or an undo, when and why."""

    author: str
    kind: AuthorKind
    reason: str
    revert: str
    time_ms: int


@dataclass(frozen=True)
class EditReply:
    change: str
    changed: bool
    repeated: bool
    reverted_by: list[Signed]
    run: str
    saved: bool
    version: str


@dataclass(frozen=True)
class Effect:
    """What a revert or an undo removed and restored when it was made."""

    hunks: list[Hunk]


@dataclass(frozen=True)
class Excerpt:
    """A stretch of a document, with a few words on each side."""

    after: str
    at: int
    before: str
    clause: str | None
    text: str


@dataclass(frozen=True)
class Failure:
    code: Code
    edit: int | None
    message: str
    passages: list[Excerpt]
    retry_after_ms: int | None
    reverted_by: Signed | None
    version: str | None


@dataclass(frozen=True)
class ErrorReply:
    """The body of every reply with a 4xx or 5xx status."""

    error: Failure


@dataclass(frozen=True)
class Health:
    peers: int
    ready: bool


@dataclass(frozen=True)
class Matches:
    matches: list[Excerpt]
    total: int
    version: str


@dataclass(frozen=True)
class Me:
    """What the caller's token allows, and which peer answered."""

    author: str
    docs: list[str] | None
    expires_ms: int | None
    kind: AuthorKind
    machine: str
    peer: str
    read_only: bool
    token_id: str


@dataclass(frozen=True)
class Outline:
    clauses: list[Clause]
    len: int
    title: str
    version: str


@dataclass(frozen=True)
class Pins:
    """The documents that the answering peer keeps a copy of, to work on offline."""

    docs: list[str]


@dataclass(frozen=True)
class Responsible:
    author: str
    change: str


@dataclass(frozen=True)
class Passage:
    """One change that a run made, in whole words. It can be taken back alone."""

    after: str
    at: int
    before: str
    clause: str | None
    id: str
    len: int
    original: str
    present: str
    reverted: bool
    written: str


@dataclass(frozen=True)
class Place:
    at: int
    by: list[Responsible]
    id: str
    kind: KeptKind
    len: int
    settled_by: str | None
    text: str
    passage: Passage | None
    revert: str


@dataclass(frozen=True)
class Places:
    """The places that standing reverts left alone and nobody has settled, in document order."""

    places: list[Place]
    version: str


@dataclass(frozen=True)
class Receipt:
    """The reply to a write that has nothing else to tell."""

    saved: bool
    version: str


@dataclass(frozen=True)
class RunInfo:
    author: str
    automatic: bool
    closed_ms: int | None
    deleted: int
    edits: int
    first: str | None
    inserted: int
    kind: AuthorKind
    label: str
    last: str | None
    open: bool
    reverted: bool
    reverted_by: list[Signed]
    run: str
    started_ms: int


@dataclass(frozen=True)
class Redline:
    """A run as readable passages, in document order."""

    passages: list[Passage]
    run: RunInfo
    version: str


@dataclass(frozen=True)
class Kept:
    """A place that a revert left alone."""

    at: int
    by: list[Responsible]
    id: str
    kind: KeptKind
    len: int
    settled_by: str | None
    text: str


@dataclass(frozen=True)
class Report:
    """A revert with what it leaves alone as things stand now. An undo's report is that of the revert it undoes."""

    author: str
    change: str
    kind: AuthorKind
    reason: str
    revert: str
    runs: list[str]
    state: State
    time_ms: int
    undoes: str | None
    undone_by: Signed | None
    whole: bool
    kept: list[Kept]
    version: str


@dataclass(frozen=True)
class Revert:
    """A revert or an undo, as history lists it."""

    author: str
    change: str
    kind: AuthorKind
    reason: str
    revert: str
    runs: list[str]
    state: State
    time_ms: int
    undoes: str | None
    undone_by: Signed | None
    whole: bool


@dataclass(frozen=True)
class RevertList:
    next: str | None
    reverts: list[Revert]


@dataclass(frozen=True)
class RevertReply:
    changed: bool
    hunks: list[Hunk]
    kept: list[Kept]
    moved: bool
    revert: str | None
    runs: list[str]
    saved: bool
    state: State
    undone_by: Signed | None
    version: str


@dataclass(frozen=True)
class Revoked:
    token_id: str


@dataclass(frozen=True)
class RunClosed:
    first: str | None
    last: str | None
    reverted_by: list[Signed]
    run: str
    saved: bool


@dataclass(frozen=True)
class RunList:
    next: str | None
    runs: list[RunInfo]


@dataclass(frozen=True)
class RunOpened:
    run: str
    saved: bool
    version: str


@dataclass(frozen=True)
class SweptDoc:
    doc: str
    edits: int
    error: Failure | None
    kept: list[Kept]
    revert: str | None
    runs: list[str]
    saved: bool
    state: SweptState
    title: str


@dataclass(frozen=True)
class Sweep:
    """The progress and the report of a sweep, over the documents that the caller may read."""

    complete: bool
    docs: list[SweptDoc]
    sweep: str | None
    unreachable: list[str]
