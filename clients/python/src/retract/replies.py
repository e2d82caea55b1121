"""What peers answer. Offsets index Python strings, and times are milliseconds since 1970.

Generated from docs/openapi.json by generate.py. A newer peer may name a kind that is not listed here.
"""

from dataclasses import dataclass
from typing import Literal

# A reply that is no error has all the fields of one of these.
SHAPES = [
    ["author", "kind"],
    ["authors", "revision"],
    ["authors", "saved"],
    ["base", "version"],
    ["change", "run"],
    ["comment", "version"],
    ["doc", "title"],
    ["docs", "next"],
    ["docs"],
    ["hunks"],
    ["id", "title"],
    ["id", "version"],
    ["matter", "members"],
    ["matter", "name"],
    ["matters", "next"],
    ["name", "at"],
    ["peers", "given_up"],
    ["peers", "unreachable"],
    ["ready", "peers"],
    ["revert", "change"],
    ["revert", "state"],
    ["reverts", "next"],
    ["review", "version"],
    ["revoked"],
    ["run", "author"],
    ["run", "first"],
    ["run", "version"],
    ["runs", "next"],
    ["safe", "uncounted"],
    ["since", "version"],
    ["sweep", "complete"],
    ["token", "token_id"],
    ["token_id", "authors"],
    ["tokens"],
    ["users", "next"],
    ["version", "clause"],
    ["version", "comments"],
    ["version", "matches"],
    ["version", "paragraphs"],
    ["version", "places"],
    ["version", "run"],
    ["version", "saved"],
    ["version", "since"],
    ["version", "stretches"],
    ["version", "title"],
    ["versions", "next"],
]

AccessAction = Literal["restrict", "amend", "open"] | str
Align = Literal["left", "center", "right", "justify"] | str
AuthorKind = Literal["person", "agent", "admin", "outside"] | str
Choice = Literal["exact", "keep", "original"] | str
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
        "taken_back",
        "missing_changes",
        "key_reused",
        "conflict",
        "read_only",
        "unknown_base",
        "trashed",
        "too_large",
        "unsupported_file",
        "rate_limited",
        "catching_up",
        "cut_off",
        "unavailable",
        "internal",
    ]
    | str
)
DocFormat = Literal["text", "docx"] | str
Element = (
    Literal[
        "field",
        "contents",
        "image",
        "text_box",
        "equation",
        "page_break",
        "footnote",
        "endnote",
        "note_number",
        "symbol",
        "other",
        "row",
        "table",
        "cell",
        "note",
        "header",
        "footer",
        "hidden_text",
        "format",
    ]
    | str
)
KeptKind = Literal["not_restored", "already_removed", "not_removed", "stranded"] | str
NotReady = Literal["joining", "cut_off", "disk_failed", "draining", "left", "twin", "outdated", "stopping"] | str
Part = Literal["body", "footnote", "endnote", "header", "footer"] | str
PeerDoubt = Literal["joining", "alone", "reading_disk", "counting_copies", "other_roster"] | str
Review = Literal["accepted", "taken_back", "open"] | str
Role = Literal["view", "edit", "own"] | str
Settlement = Literal["leave", "remove", "restore", "keep"] | str
Sickness = Literal["cut_off", "busy_processor", "slow_disk", "bad_link"] | str
Stake = Literal["number", "negation", "sentence", "words", "form"] | str
State = Literal["reverted", "restored"] | str
SweptState = Literal["pending", "reverted", "restored", "failed"] | str
Unsupported = Literal["doc", "encrypted", "macros", "strict", "not_word", "damaged"] | str
View = Literal["numbered", "markdown"] | str
WarningKind = (
    Literal[
        "unreviewed_run",
        "unsettled_place",
        "out_of_touch",
        "unsent_base",
        "hidden_text",
        "stale_reference",
        "broken_reference",
        "typed_reference",
        "stale_contents",
        "accepted_changes",
        "not_applied",
        "unread_content",
        "comment_left_out",
    ]
    | str
)
Why = (
    Literal[
        "unread",
        "beside",
        "copied",
        "numbering",
        "reference",
        "term",
        "markup",
        "merged",
        "unauthorized",
        "renamed",
        "shared",
        "created",
    ]
    | str
)


@dataclass(frozen=True)
class AccessChange:
    author: str
    time_ms: int
    action: AccessAction
    added: list[str]
    removed: list[str]


@dataclass(frozen=True)
class Access:
    authors: list[str] | None
    revision: str
    creator: str
    initial: list[str] | None
    changes: list[AccessChange]
    next: str | None
    matters: list[str]


@dataclass(frozen=True)
class Stretch:
    len: int
    writer: int


@dataclass(frozen=True)
class Writer:
    run: str
    author: str
    kind: AuthorKind
    outside: str | None


@dataclass(frozen=True)
class Authorship:
    """Who wrote each stretch of the present text."""

    version: str
    stretches: list[Stretch]
    writers: list[Writer]


@dataclass(frozen=True)
class Hunk:
    """One difference between two texts. Hunks are in document order, and `at` is an offset into the older text."""

    at: int
    removed: str
    inserted: str
    before: str
    after: str
    by: list[Writer]


@dataclass(frozen=True)
class Changes:
    """How the text at `version` differs from that at `since`."""

    since: str
    version: str
    hunks: list[Hunk]
    total: int
    under_way: list[Writer]


@dataclass(frozen=True)
class Clause:
    """A heading or a numbered clause, with all that is under it."""

    name: str
    number: str | None
    title: str
    gathers: bool
    level: int
    at: int
    len: int


@dataclass(frozen=True)
class ClauseText:
    version: str
    clause: Clause
    text: str
    view: View | None


@dataclass(frozen=True)
class PeerStatus:
    peer: str
    machine: str
    office: str
    url: str
    cores: int
    usable_cores: int
    up: bool
    draining: bool
    laptop: bool
    documents: int
    unsaved: int
    short_of_copies: int
    lag_ms: int
    behind: int
    damaged: int
    unreadable: int
    awaited: bool
    refused: int
    undecided: int
    disk_failure: str | None
    doubt: PeerDoubt | None
    release: str
    level: int
    sick: Sickness | None
    id: str | None


@dataclass(frozen=True)
class DocAtRisk:
    id: str
    title: str
    copies: int
    wanted: int
    unsaved: bool
    lost_changes: bool


@dataclass(frozen=True)
class Twin:
    """A process that was started under the identity of a running peer, as from a copy of its folder. It serves
    nobody.
    """

    peer: str
    machine: str
    url: str
    laptop: bool


@dataclass(frozen=True)
class Outsider:
    """A server that has the key but belongs to another cluster, as after a second `retract found`. Its links are
    refused.
    """

    machine: str
    url: str


@dataclass(frozen=True)
class ClusterStatus:
    """Answers "is everything safe?"."""

    safe: bool
    uncounted: bool
    documents: int
    unsaved: int
    short_of_copies: int
    peers: list[PeerStatus]
    at_risk: list[DocAtRisk]
    twins: list[Twin]
    outsiders: list[Outsider]
    level: int


@dataclass(frozen=True)
class Comment:
    comment: str
    author: str
    kind: AuthorKind
    text: str
    created_ms: int
    shared: bool
    outside: str | None


@dataclass(frozen=True)
class Thread:
    comment: str
    author: str
    kind: AuthorKind
    text: str
    created_ms: int
    shared: bool
    resolved: bool
    detached: bool
    at: int
    len: int
    quote: str
    replies: list[Comment]
    first_quote: str | None
    outside: str | None
    unlisted: int | None


@dataclass(frozen=True)
class CommentList:
    """Threads in the text's order."""

    version: str
    comments: list[Thread]
    next: str | None


@dataclass(frozen=True)
class Commented:
    comment: str
    version: str
    saved: bool
    repeated: bool


@dataclass(frozen=True)
class Replica:
    """A peer that holds a document, or a former home that may still hold changes which its homes lack."""

    peer: str
    machine: str
    url: str
    in_touch: bool
    laptop: bool


@dataclass(frozen=True)
class Doc:
    id: str
    title: str
    text: str
    version: str
    replicas: list[Replica]
    authors: list[str] | None
    matters: list[str]
    role: Role
    trashed: bool
    lost_changes: bool
    format: DocFormat
    others_unknown: bool
    plain: bool
    view: View | None


@dataclass(frozen=True)
class Signed:
    """Who made a revert or an undo, when and why."""

    revert: str
    author: str
    kind: AuthorKind
    reason: str
    time_ms: int


@dataclass(frozen=True)
class RunInfo:
    run: str
    author: str
    kind: AuthorKind
    untracked: bool
    label: str
    task: str | None
    first: str | None
    last: str | None
    edits: int
    inserted: int
    deleted: int
    open: bool
    reverted: bool
    reverted_by: list[Signed]
    review: Review
    automatic: bool
    started_ms: int
    closed_ms: int | None
    outside: str | None


@dataclass(frozen=True)
class FileWarning:
    """Something to know before relying on a file. It stops nothing."""

    kind: WarningKind
    message: str
    at: int | None
    run: str | None


@dataclass(frozen=True)
class DocCreated:
    id: str
    version: str
    saved: bool
    replicas: list[Replica]
    runs: list[RunInfo]
    warnings: list[FileWarning]
    chars: int | None
    repeated: bool
    title: str | None


@dataclass(frozen=True)
class DocSummary:
    id: str
    title: str
    updated_ms: int
    restricted: bool
    active_ms: int | None


@dataclass(frozen=True)
class DocList:
    """The cluster's documents that the caller may read, the latest changed first."""

    docs: list[DocSummary]
    next: str | None
    unreachable: list[str]
    whole: bool


@dataclass(frozen=True)
class Draining:
    peers: list[str]
    given_up: bool
    ids: list[str]


@dataclass(frozen=True)
class Skipped:
    """A match that `all` has left as it is."""

    edit: int
    at: int
    text: str
    reverted_by: Signed


@dataclass(frozen=True)
class EditReply:
    change: str
    run: str
    version: str
    saved: bool
    changed: bool
    repeated: bool
    adjusted: bool
    hunks: list[Hunk]
    in_base: bool
    kept: list[str]
    left: list[Writer]
    matches: int | None
    restyled: bool
    revert: str | None
    reverted_by: list[Signed]
    skipped: list[Skipped]
    undone: bool
    warnings: list[FileWarning]


@dataclass(frozen=True)
class Effect:
    """What a revert or an undo removed and restored when it was made."""

    hunks: list[Hunk]


@dataclass(frozen=True)
class NamedVersion:
    name: str
    version: str
    author: str
    created_ms: int
    to: str | None
    from_: str | None


@dataclass(frozen=True)
class Excerpt:
    """A stretch of a document, with a few words on each side."""

    at: int
    text: str
    before: str
    after: str
    clause: str | None


@dataclass(frozen=True)
class Failure:
    code: Code
    message: str
    candidates: list[NamedVersion]
    edit: int | None
    passages: list[Excerpt]
    peer: str | None
    pending: bool
    reason: Unsupported | None
    related: list[str]
    retry_after_ms: int | None
    reverted_by: Signed | None
    selected: list[str]
    uncertain: bool
    unreachable: list[str]
    version: str | None


@dataclass(frozen=True)
class ErrorReply:
    """The body of every reply with a 4xx or 5xx status."""

    error: Failure


@dataclass(frozen=True)
class Exported:
    version: str
    since: str | None
    warnings: list[FileWarning]
    saved: bool
    after: str | None
    docx: str | None
    stripped: bool


@dataclass(frozen=True)
class FoundDoc:
    id: str
    title: str
    version: str
    total: int
    matches: list[Excerpt]


@dataclass(frozen=True)
class Findings:
    """The documents whose present text has a phrase, the latest changed first."""

    docs: list[FoundDoc]
    next: str | None
    unreachable: list[str]
    whole: bool


@dataclass(frozen=True)
class Health:
    ready: bool
    peers: int
    reason: NotReady | None
    sign_in: bool


@dataclass(frozen=True)
class NotApplied:
    """A change of theirs that no edit of the text can say. An internal comment marks its place."""

    kind: Element
    text: str
    at: int


@dataclass(frozen=True)
class Imported:
    base: str
    version: str
    runs: list[RunInfo]
    comments: int
    not_applied: list[NotApplied]
    repeated: bool
    warnings: list[FileWarning]
    saved: bool
    after: str | None
    hunks: list[Hunk]


@dataclass(frozen=True)
class LossAccepted:
    peers: list[str]
    unreachable: list[str]


@dataclass(frozen=True)
class Matches:
    version: str
    matches: list[Excerpt]
    total: int


@dataclass(frozen=True)
class Wall:
    author: str
    walled: bool
    reason: str
    by: str
    time_ms: int


@dataclass(frozen=True)
class MatterChange:
    by: str
    time_ms: int
    members: dict[str, Role]
    removed: list[str]
    wall: Wall | None


@dataclass(frozen=True)
class Matter:
    matter: str
    name: str
    client: str
    role: Role
    creator: str
    created_ms: int
    members: dict[str, Role]
    walls: list[Wall]
    history: list[MatterChange]


@dataclass(frozen=True)
class MatterSummary:
    matter: str
    name: str
    client: str
    role: Role
    created_ms: int


@dataclass(frozen=True)
class MatterList:
    matters: list[MatterSummary]
    next: str | None


@dataclass(frozen=True)
class MatterSaved:
    """The reply to making a matter, or to changing its members."""

    matter: str
    members: dict[str, Role]
    unknown: list[str]
    saved: bool
    unconfirmed: list[str]


@dataclass(frozen=True)
class Me:
    """What the caller's token allows, and which peer answered."""

    author: str
    kind: AuthorKind
    token_id: str
    expires_ms: int | None
    read_only: bool
    docs: list[str] | None
    groups: list[str]
    for_: str | None
    peer: str
    machine: str
    cut_off: bool
    matter: str | None
    signed_in: bool


@dataclass(frozen=True)
class Outline:
    version: str
    title: str
    len: int
    clauses: list[Clause]


@dataclass(frozen=True)
class Cell:
    """The innermost cell around a line. All count from 0, and tables in the order in which they begin."""

    table: int
    row: int
    column: int
    span: int
    skipped: int | None


@dataclass(frozen=True)
class Format:
    at: int
    len: int
    bold: bool
    italic: bool
    underline: bool
    hidden: bool
    struck: bool
    highlighted: bool
    lowered: bool
    raised: bool


@dataclass(frozen=True)
class Embedded:
    """An object: what one U+FFFC in the text stands for."""

    at: int
    kind: Element
    shown: str


@dataclass(frozen=True)
class Extent:
    at: int
    len: int


@dataclass(frozen=True)
class Paragraph:
    """One line of the text."""

    at: int
    len: int
    number: str | None
    style: str | None
    level: int | None
    heading: int | None
    part: Part
    cell: Cell | None
    flow: int
    indent: int
    first_line: int
    align: Align
    formats: list[Format]
    objects: list[Embedded]
    locked: list[Extent]


@dataclass(frozen=True)
class Paragraphs:
    version: str
    paragraphs: list[Paragraph]


@dataclass(frozen=True)
class Pins:
    """The documents that the answering peer keeps a copy of, to work on offline."""

    docs: list[str]


@dataclass(frozen=True)
class Responsible:
    author: str
    change: str


@dataclass(frozen=True)
class AcceptedPart:
    """What the accepted edits of an open passage did. That is what `spare_accepted` leaves of it."""

    by: str
    original: str
    written: str


@dataclass(frozen=True)
class Removal:
    author: str
    text: str


@dataclass(frozen=True)
class Readings:
    """What would stand in the place of a contested passage's `present` under each choice."""

    exact: str
    keep: str
    original: str
    by: list[str]
    removes: list[Removal]
    kept: bool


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
    section: str | None
    reverted: bool
    review: Review
    notes: list[str]
    own: list[Extent]
    contested: bool
    accepted_by: str | None
    accepted_part: AcceptedPart | None
    moved_from: int | None
    readings: Readings | None


@dataclass(frozen=True)
class Place:
    id: str
    kind: KeptKind
    text: str
    at: int
    len: int
    by: list[Responsible]
    settled_by: str | None
    revert: str
    passage: Passage | None


@dataclass(frozen=True)
class Check:
    """Text that someone should read. It is settled with `leave`."""

    id: str
    why: Why
    at: int
    len: int
    text: str
    by: list[Responsible]
    settled_by: str | None
    repeated: bool


@dataclass(frozen=True)
class Outcome:
    action: Settlement
    text: str
    removes: list[Removal]
    spaces_before: int
    spaces_after: int


@dataclass(frozen=True)
class Spot:
    """The marks that a reviewer decides together: those in one passage, or in one sentence of a long passage. Spots
    come in order of `stake`, and then in document order.
    """

    ids: list[str]
    stake: Stake
    at: int
    len: int
    original: str
    written: str
    present: str
    by: list[str]
    passage: str | None
    revert: str | None
    actions: list[Settlement]
    outcomes: list[Outcome]
    clause: str | None


@dataclass(frozen=True)
class Places:
    """The places that standing reverts left alone and nobody has settled, in document order."""

    version: str
    places: list[Place]
    check: list[Check]
    spots: list[Spot]


@dataclass(frozen=True)
class QueuedRun:
    run: str
    author: str
    kind: AuthorKind
    untracked: bool
    label: str
    task: str | None
    first: str | None
    last: str | None
    edits: int
    inserted: int
    deleted: int
    open: bool
    reverted: bool
    reverted_by: list[Signed]
    review: Review
    automatic: bool
    started_ms: int
    closed_ms: int | None
    outside: str | None
    doc: str
    title: str


@dataclass(frozen=True)
class Queue:
    """The runs of agents and outsiders whose `review` is `open`, the newest first."""

    runs: list[QueuedRun]
    next: str | None
    total: int
    unreachable: list[str]
    whole: bool


@dataclass(frozen=True)
class Receipt:
    """The reply to a write that has nothing else to tell."""

    version: str
    saved: bool


@dataclass(frozen=True)
class Recorded:
    """The reply to a wall, a disabling or a release."""

    authors: list[str]
    saved: bool
    unconfirmed: list[str]


@dataclass(frozen=True)
class Redline:
    """A run as readable passages, in document order."""

    version: str
    run: RunInfo
    passages: list[Passage]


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
class Outvoted:
    passage: str
    chosen: Choice
    stands: Choice
    by: Signed


@dataclass(frozen=True)
class Revert:
    """A revert, a settlement or an undo, as history lists it."""

    revert: str
    change: str
    author: str
    kind: AuthorKind
    reason: str
    time_ms: int
    state: State
    runs: list[str]
    whole: bool
    run_authors: list[str]
    run_writers: list[Writer]
    takes_back: bool
    redundant: bool
    undoes: str | None
    undone_by: Signed | None
    lifts: list[str]
    once_undone_by: Signed | None
    restores: bool
    settlement: Settlement | None


@dataclass(frozen=True)
class Tally:
    """What has become of the passages that a revert selected. Those that others had taken back before are in neither
    count.
    """

    taken_back: int
    kept: int


@dataclass(frozen=True)
class Report:
    """A revert with what it leaves alone as things stand now. An undo's report is that of the revert it undoes."""

    revert: str
    change: str
    author: str
    kind: AuthorKind
    reason: str
    time_ms: int
    state: State
    runs: list[str]
    whole: bool
    run_authors: list[str]
    run_writers: list[Writer]
    takes_back: bool
    redundant: bool
    undoes: str | None
    undone_by: Signed | None
    lifts: list[str]
    once_undone_by: Signed | None
    restores: bool
    settlement: Settlement | None
    version: str
    kept: list[Kept]
    check: list[Check]
    spots: list[Spot]
    outvoted: list[Outvoted]
    overruled_by: Revert | None
    tally: Tally | None


@dataclass(frozen=True)
class RevertList:
    reverts: list[Revert]
    next: str | None


@dataclass(frozen=True)
class RevertReply:
    revert: str | None
    state: State
    version: str
    saved: bool
    kept: list[Kept]
    check: list[Check]
    spots: list[Spot]
    outvoted: list[Outvoted]
    accepted: list[Passage]
    runs: list[str]
    changed: bool
    contested: list[Passage]
    hunks: list[Hunk]
    lifts: list[str]
    moved: bool
    redundant: bool
    related: list[Passage]
    selected: list[Passage]
    tally: Tally | None
    undone_by: Signed | None
    unreachable: list[str]


@dataclass(frozen=True)
class Revoked:
    token_id: str
    authors: list[str]
    until_ms: int | None
    saved: bool
    unconfirmed: list[str]


@dataclass(frozen=True)
class RunAccepted:
    review: Review
    version: str
    saved: bool


@dataclass(frozen=True)
class RunClosed:
    run: str
    first: str | None
    last: str | None
    saved: bool
    reverted_by: list[Signed]


@dataclass(frozen=True)
class RunList:
    runs: list[RunInfo]
    next: str | None


@dataclass(frozen=True)
class RunOpened:
    run: str
    version: str
    saved: bool


@dataclass(frozen=True)
class Settled:
    version: str
    saved: bool
    revert: str
    outvoted: list[Outvoted]
    overruled_by: Revert | None


@dataclass(frozen=True)
class Shared:
    version: str
    saved: bool
    authors: list[str] | None
    revision: str
    unknown: list[str]


@dataclass(frozen=True)
class Unsure:
    """Work that the sweep did not see, and that may have been on the peers that it could not reach. So it may be
    earlier or later.
    """

    id: str
    is_revert: bool
    label: str
    started_ms: int
    edits: int


@dataclass(frozen=True)
class SweptDoc:
    doc: str
    title: str
    state: SweptState
    revert: str | None
    runs: list[str]
    lifts: list[str]
    unsure: list[Unsure]
    edits: int
    kept: list[Kept]
    spots: list[Spot]
    saved: bool
    error: Failure | None
    after: str | None


@dataclass(frozen=True)
class Sweep:
    """The progress and the report of a sweep, over the documents that the caller may read."""

    sweep: str | None
    complete: bool
    docs: list[SweptDoc]
    unreachable: list[str]
    preview: str | None


@dataclass(frozen=True)
class TokenChecked:
    revoked: bool


@dataclass(frozen=True)
class TokenCreated:
    token: str
    token_id: str
    author: str
    expires_ms: int
    saved: bool
    unconfirmed: list[str]


@dataclass(frozen=True)
class AgentToken:
    token_id: str
    author: str
    issued_ms: int
    expires_ms: int
    matter: str | None


@dataclass(frozen=True)
class TokenList:
    tokens: list[AgentToken]


@dataclass(frozen=True)
class User:
    name: str
    disabled: bool
    first_signed_in_ms: int | None


@dataclass(frozen=True)
class UserList:
    users: list[User]
    next: str | None


@dataclass(frozen=True)
class VersionList:
    """The latest named first."""

    versions: list[NamedVersion]
    next: str | None


@dataclass(frozen=True)
class VersionNamed:
    name: str
    at: str
    version: str
    saved: bool
