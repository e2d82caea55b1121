//! The WebSocket at `GET /v1/docs/{doc}/live`.
//!
//! A text frame holds one or more messages, one per line. A message is a JSON object with a single field, which
//! names its type: `{"saved":{"n":7}}`. Clients ignore types and fields that they do not know.
//!
//! 1. The client sends [`Hello`]. It may send requests straight after it.
//! 2. The peer answers [`Welcome`]; or [`Elsewhere`] or [`Failure`], and closes.
//! 3. The peer sends every [`Change`] to the text in the order that it applied them, the client's own included.
//!    Applying their patches to the welcome's text gives an exact mirror of the peer's text at each `version`.
//!
//! A request has a number `n`, which rises within a connection. Each gets one answer with that `n`, in order: a
//! [`Change`], an [`Opened`] or a [`Failure`]. Later, [`Saved`] covers it. Keep a request until it is saved.
//!
//! **After a lost connection,** connect to any replica and resend the unsaved requests as they were, giving the first
//! its `base` in full (the `id` in an edit's answer also serves as a version). A change is a function of its run, base
//! and splices, so each shows once. The welcome may already hold some of them: their answers say `repeated` and have
//! no patches, so leave the screen alone until all are answered.
//!
//! A client that falls 4 MiB behind is disconnected, and comes back with `since`. The peer sends `pong` for `ping`,
//! after 5 s of silence, and after 50 ms of it while a request is held up. So a client can tell a dead peer from a
//! quiet or a busy one.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::common::is_default;
use crate::{AuthorKind, Error, Move, MoveEdit, Replica, Revert, Run, Splice, Unit};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClientMessage {
    Hello(Hello),
    Open(Open),
    Edit(LiveEdit),
    Undo(LiveUndo),
    /// Null hides the cursor.
    Cursor(Option<Cursor>),
    Ping {},
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PeerMessage {
    Welcome(Box<Welcome>),
    Elsewhere(Elsewhere),
    /// Connect to one of these, and keep this connection until its welcome. The peer may close it after a second.
    Leaving(Elsewhere),
    /// The peer's disk or link is slow, or it is cut off. It serves on, but try these, with `only_if_well`. None says that it
    /// has recovered.
    Sick(Elsewhere),
    Opened(Opened),
    Change(Change),
    Saved(Saved),
    Error(Box<Failure>),
    /// A run was opened, closed, taken back or restored. Its counts also grow with each change, without this.
    Run(Box<Run>),
    /// A revert or an undo arrived. Its [`Change`] came just before.
    Revert(Box<Revert>),
    Attributes(Attributes),
    Presence(Presence),
    Slow(Slow),
    Pong {
        /// Only in the answer to a ping. As in [`Welcome`].
        #[serde(default, skip_serializing_if = "is_default")]
        unsaved_ms: Option<u64>,
        /// The same.
        #[serde(default, skip_serializing_if = "is_default")]
        late_ms: u32,
    },
}

/// The first message. The token goes here because a browser cannot set headers, and URLs end up in logs.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Hello {
    pub token: String,
    /// What every offset on this connection counts.
    pub unit: Unit,
    /// The version of the client's mirror. If the peer holds it, the welcome has patches in place of the text.
    pub since: Option<String>,
    // The same switch as `Read::stale`, which has its reasons.
    /// Accepts this peer's own copy while it is still catching up.
    pub stale: bool,
    // Gains less traffic: at 50,000 edits a second a machine sent at most 16 MB/s against 44 (one run of each). Off
    // because a client that acts between two messages would name a base that is not its mirror. Turn it on in a client
    // that reads a frame whole and matches digests, as the editor does. See journal/live-protocol.md.
    /// Of others' changes that come in a row, only the last has its `version`, and each has a `digest`. A version
    /// grows with the number of authors typing at once, and is most of what a busy document would send.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub sparse: bool,
    // Spares a writer the news of a busy document. Its own gain was not measured. Off because the client then has no
    // text. Turn it on for an agent that only streams edits. See journal/pipelining.md.
    /// For a writer that keeps no mirror. It gets no text and no news of others, only its answers, without `version`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub write_only: bool,
    // Lets a client keep cursors and unanswered typing in moved text. The gain was not measured. Off because a client
    // that knows only deletions and insertions would misread the patch. Turn it on in one that applies `to`. See
    // journal/editor-moves.md.
    /// Moved text comes as one patch with `len` and `to`, and not as a deletion and an insertion.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub moves: bool,
    // Keeps a client on a slow line from taking a long frame for a dead peer. The gain was not measured. Off because
    // the client has to join the pieces. Turn it on in a browser. See journal/editor-sync.md.
    /// A large frame comes as several, of which all but the last begin with `+`. For a client that cannot otherwise
    /// see that a frame is arriving, as in a browser.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub pieces: bool,
    // Lets a client place its caret and waiting keys without comparing texts. Off because each answer that crossed other
    // changes then costs the peer a step over those. Turn it on in an editor. See journal/exact-patches.md.
    /// Each answer also has `own` and `rest`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub exact: bool,
    // Spares a client the wait for a peer that has just started. Off because the client must be able to reach other peers.
    // Turn it on for the first try of a connection, as the shipped clients do. See journal/handing-on.md.
    /// A peer that is catching up or leaving may answer `elsewhere`, if it knows a fitter replica.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub movable: bool,
    // Keeps a client from leaving one sick peer for another. Off because it can cost a round trip between the peers. Turn
    // it on after `sick`. See journal/sick-machines.md.
    /// A peer that is sick, or hears no other machine just now, refuses with `unavailable`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub only_if_well: bool,
    /// The URL of the peer that the client would rather use. If that is away, `leaving` names it once it is back and fit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub home: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Welcome {
    pub version: String,
    /// The whole text. Null if `patches` lead from `since` to it, or the client is `write_only`.
    pub text: Option<String>,
    pub patches: Vec<Patch>,
    pub title: String,
    pub authors: Option<Vec<String>>,
    /// Where to go if this peer dies.
    pub replicas: Vec<Replica>,
    /// As in a read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub others_unknown: bool,
    /// The name of this peer.
    pub peer: String,
    /// By the caller's role or token, or because the document is in the trash.
    pub read_only: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub role: Option<crate::Role>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trashed: bool,
    #[serde(default)]
    pub format: crate::DocFormat,
    /// It was made from a .txt file, so nothing in it is Markdown.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub plain: bool,
    /// How long the oldest change to the document that was written on this peer has waited to be saved. 0 if none waits.
    #[serde(default)]
    pub unsaved_ms: u64,
    /// The peer is busy, and has lately been so late again and again. Allow it a longer silence before you leave.
    #[serde(default, skip_serializing_if = "is_default")]
    pub late_ms: u32,
}

/// The peer is overloaded. Send requests in bursts, each once all before it are answered. An agent that streams on
/// regardless has its connection ended with `rate_limited`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Slow {
    /// The requests in a burst. Double it after each burst that brings no such message.
    pub window: u32,
}

/// Other peers serve the document better than this one. Connect again, to one of these or to any other peer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Elsewhere {
    pub replicas: Vec<Replica>,
}

/// Opens a run. When an edit fails with `run_closed`, open another and send the edit again in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Open {
    pub n: u64,
    #[serde(default)]
    pub label: String,
    // The same switch as in `runs.rs`, which has its reasons.
    /// For typing: the peer closes the run after a minute's pause or ten minutes' length.
    #[serde(default)]
    pub automatic: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Opened {
    pub n: u64,
    pub run: String,
}

/// One part of a [`LiveEdit`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, try_from = "StepFields")]
pub enum LiveStep {
    Splice(Splice),
    Move(MoveEdit),
}

/// Reading either form in one pass spares each keystroke the buffering that an untagged enum needs.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StepFields {
    at: Option<u32>,
    #[serde(default)]
    delete: u32,
    #[serde(default)]
    insert: String,
    #[serde(rename = "move")]
    moved: Option<Move>,
}

impl TryFrom<StepFields> for LiveStep {
    type Error = &'static str;

    fn try_from(StepFields { at, delete, insert, moved }: StepFields) -> Result<Self, Self::Error> {
        match (at, moved) {
            (Some(at), None) => Ok(Self::Splice(Splice { at, delete, insert })),
            (None, Some(moved)) if delete == 0 && insert.is_empty() => Ok(Self::Move(MoveEdit { moved })),
            _ => Err("a splice is {at, delete, insert} or {move: {at, len, to}}"),
        }
    }
}

impl From<Splice> for LiveStep {
    fn from(splice: Splice) -> Self {
        Self::Splice(splice)
    }
}

/// Splices and moves that become one change. Each sees the text as those before it left it.
///
/// | `base` | `merge` | The offsets refer to |
/// | --- | --- | --- |
/// | given | | That version. Use the mirror's when no edit is unanswered: that is the cheapest. |
/// | | | The text as this connection's previous edit left it, without what others did meanwhile. |
/// | given | true | Both together. Exact, unless a patch touched the place of an unanswered edit. |
///
/// After an edit fails or is `adjusted`, those that build on it fail with `conflict`, until one names a plain `base`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LiveEdit {
    pub n: u64,
    /// Without it, the run that this connection last named or opened.
    #[serde(default, skip_serializing_if = "is_default")]
    pub run: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub base: Option<String>,
    // Keeps the base of a steady stream of edits from growing old. The gain was not measured. Off because the client
    // must map its offsets through others' patches. Turn it on in a client that keeps a mirror. See
    // journal/live-protocol.md.
    #[serde(default, skip_serializing_if = "is_default")]
    pub merge: bool,
    pub splices: Vec<LiveStep>,
    /// The last splice pastes what this change of the client's cut. That text moves there, whatever the splice inserts.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cut: Option<String>,
    /// Another request will build on this one, so its answer needs no `rest`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub more: bool,
}

/// Ctrl-Z or redo of the client's own changes `first` to `last`, which are in one run. `run` and `base` are as in an
/// edit, and the next edit may build on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LiveUndo {
    pub n: u64,
    pub run: Option<String>,
    pub base: Option<String>,
    pub first: String,
    pub last: String,
    #[serde(default)]
    pub redo: bool,
    /// Another request will build on this one, so its answer needs no `rest`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub more: bool,
}

/// One change that the peer applied: an edit, a revert, an undo, or anything else that moved its version.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// Only for the client that asked for it: its request's number.
    #[serde(default, skip_serializing_if = "is_default")]
    pub n: Option<u64>,
    /// Only with `n`: the change's name, for Ctrl-Z, or as the version that the edit led to from its base.
    #[serde(default, skip_serializing_if = "is_default")]
    pub id: Option<String>,
    /// Only with `n`: the peer already held the change, so the mirror has its patches.
    #[serde(default, skip_serializing_if = "is_default")]
    pub repeated: bool,
    /// Only with `n`: the edit's last splice pasted text that others had changed since it was cut, and it arrived with
    /// their changes. So the edits that build on it fail with `conflict`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub adjusted: bool,
    /// Only with `n`: the words that a Ctrl-Z left, since someone else has changed the value that they are part of.
    #[serde(default, skip_serializing_if = "is_default")]
    pub kept: Vec<String>,
    /// Only with `n` and `exact`: the way from the request's base to `id`. Absent if that is the edit's splices.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub own: Option<Vec<Patch>>,
    /// Only with `n` and `exact`: the way from `id` to `version`, which is what crossed the request.
    #[serde(default, skip_serializing_if = "is_default")]
    pub rest: Vec<Patch>,
    /// There may be a `rest`, but the request said `more`, or tens of thousands of changes crossed it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub rest_omitted: bool,
    /// The peer's version with this change applied. Absent where a `sparse` connection skips it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub version: String,
    /// Only if `sparse`: the 32-bit FNV-1a hash of that version, to find an HTTP reply's version in the stream.
    #[serde(default, skip_serializing_if = "is_default")]
    pub digest: Option<u32>,
    /// The run, or the revert or undo, that the change belongs to.
    pub run: String,
    pub author: String,
    /// They apply to the mirror, in order.
    pub patches: Vec<Patch>,
}

/// A splice, or with `to` a move.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Patch {
    pub at: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub delete: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub insert: String,
    /// The run that first wrote `insert`, where that is not the change's own: restored text keeps its author.
    #[serde(default, skip_serializing_if = "is_default")]
    pub writer: Option<String>,
    /// Only if the hello asked for `moves`: the `len` units at `at` go to `to`, an offset into the text before this patch.
    #[serde(default, skip_serializing_if = "is_default")]
    pub len: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub to: Option<u32>,
}

/// Every request up to `n` that did not fail is on two machines.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Saved {
    pub n: u64,
}

/// With `n`, that request was refused and changed nothing. Without, the peer closes the connection.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    pub n: Option<u64>,
    #[serde(flatten)]
    pub error: Error,
}

/// Something beside the text has changed: the title, access, a comment, an acceptance or a version's name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Attributes {
    pub title: String,
    pub authors: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trashed: bool,
}

/// A selection, by offsets into the text as its sender shows it. Receivers clamp it and map it through later patches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Cursor {
    pub anchor: u32,
    pub head: u32,
}

/// Where another client is, on any replica. Clients repeat their cursor every 10 s, and forget one after 30 s.
/// A writer that sends no cursor, such as an agent, shows through its changes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Presence {
    /// Tells one author's tabs apart.
    pub client: String,
    pub author: String,
    pub kind: AuthorKind,
    /// Null when it has left.
    pub cursor: Option<Cursor>,
}
