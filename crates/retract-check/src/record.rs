//! The record: what clients sent and got back, and which faults were in force. Events may come in any order.
//!
//! Clients write only *marks* (see [`mark`]), each at most once in a document, so every character of any text names
//! the edit that wrote it. Other characters are padding, and are only compared between replicas. In a document of
//! prose, a [`word`](crate::word) stands for each mark.
//!
//! Times are microseconds on one clock that all clients share. Names are the strings of the public API.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Planes 4 to 13 of Unicode hold no letters, so no two marks form a word.
const FIRST_MARK: u32 = 0x4_0000;
/// How many different marks a document can hold.
pub const MARKS: u32 = 0xA_0000;

/// The character numbered `number`, which must be below [`MARKS`].
pub fn mark(number: u32) -> char {
    assert!(number < MARKS, "a document has only {MARKS} marks");
    char::from_u32(FIRST_MARK + number).expect("these planes hold no surrogates")
}

pub fn is_mark(character: char) -> bool {
    (FIRST_MARK..FIRST_MARK + MARKS).contains(&character.into())
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Says which machine a peer runs on.
    Peer {
        peer: String,
        machine: String,
    },
    /// A document whose creation was confirmed as saved. `history` counts the operations that led to `text`.
    Created {
        doc: String,
        text: String,
        history: u64,
    },
    Edit(Edit),
    Revert(Revert),
    Read(Read),
    /// The text of a version that was asked for by name, or that a writer expects of its edit. It need not be the
    /// peer's present one.
    Recalled(Read),
    /// A peer broke its protocol, as with a patch that does not fit or a refusal without cause.
    Misled {
        call: Call,
        why: String,
    },
    Listing(Listing),
    Report(Report),
    /// A peer answered that a document does not exist.
    Denied(Call),
    Note(Note),
    Claim(Claim),
    Fault(Fault),
    /// All faults have ended, all writes have been answered or given up, and the replicas have had time to agree.
    /// Reads, listings and reports sent from then on show the final state. Take them from every replica.
    Settled {
        at_us: u64,
    },
}

/// One request to one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub doc: String,
    pub peer: String,
    pub sent_us: u64,
    /// When the answer came, or the client gave up.
    pub ended_us: u64,
}

/// What a peer said to a write. The name is an edit's `change`, or a revert's or undo's `revert`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Saved(String),
    /// Accepted with `saved: false`.
    Durable(String),
    /// Refused with this error code, so this attempt must have no effect.
    Refused(String),
    /// No answer, or one that does not say whether the write took effect.
    Unknown,
}

/// One attempt at an edit. Retries repeat everything but `call` and `outcome`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    pub call: Call,
    /// Names the write among all edits, reverts and undos of the document.
    pub key: String,
    pub author: String,
    pub run: String,
    /// The key of the run's previous edit, which this edit's `base` must include.
    pub follows: Option<String>,
    pub splices: Vec<Splice>,
    pub outcome: Outcome,
}

/// A splice by the characters it touched, not by offsets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Splice {
    /// The nearest mark on each side, in the text that the writer saw.
    pub left: Option<char>,
    pub right: Option<char>,
    pub deleted: String,
    pub inserted: String,
}

impl Splice {
    /// Applies `{at, delete, insert}` to the writer's text, and describes it.
    pub fn apply(text: &mut Vec<char>, at: usize, delete: usize, insert: &str) -> Self {
        let left = text[..at].iter().rev().copied().find(|&c| is_mark(c));
        let right = text[at + delete..].iter().copied().find(|&c| is_mark(c));
        let deleted = text.splice(at..at + delete, insert.chars()).collect();
        Self { left, right, deleted, inserted: insert.to_owned() }
    }
}

/// One attempt at a revert or an undo.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revert {
    pub call: Call,
    pub key: String,
    /// The run whose edits are meant, for an undo too.
    pub run: String,
    pub action: Action,
    /// The keys of reverts and undos that the peer is known to have held before this request.
    pub after: Vec<String>,
    pub outcome: Outcome,
}

/// What a reviewer asked for. Edits, reverts and undos are named by their keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// `{run}`
    Run,
    /// `{run, through}`
    Through(String),
    /// `{run, include_unseen: true}`, or `{author}` or a sweep of the run's author
    Unseen,
    /// `{first, last}`, or a passage that holds just these edits. Use one span for a run, and then no other form.
    Span { first: String, last: String },
    /// Undoes this revert or undo.
    Undo(String),
}

/// A document's text, read or mirrored from a live connection, without `stale=true`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub call: Call,
    /// The key of the write whose version was sent as `after`.
    pub after: Option<String>,
    pub version: String,
    pub text: String,
}

/// Some or all of a document's runs, as one peer listed them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub call: Call,
    pub runs: Vec<ListedRun>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedRun {
    pub run: String,
    /// How many of its splices the peer holds.
    pub edits: u64,
    pub reverted: bool,
}

/// A revert's or an undo's report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub call: Call,
    pub revert: String,
    /// Whether `state` was `reverted`.
    pub reverted: bool,
    /// It names a settlement or its undo, so `reverted` says nothing of the run.
    #[serde(default)]
    pub settles: bool,
    pub kept: Vec<Kept>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    pub kind: KeptKind,
    pub text: String,
    /// In Unicode scalar values.
    pub at: usize,
    /// Each responsible author, and their change.
    pub by: Vec<(String, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeptKind {
    NotRestored,
    AlreadyRemoved,
    NotRemoved,
    Stranded,
}

/// Something that happens only in a document of prose.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    pub call: Call,
    pub deed: Deed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Deed {
    /// What the edit with this key does besides its splices.
    Gesture { key: String, gesture: Gesture },
    /// A revert of this run was asked for with `keep` or `original`.
    Choice { run: String },
    /// An attempt to settle a place. `around` is its text with a word on each side, and its passage's two sides.
    Settlement { around: String, changes_text: bool, outcome: Outcome },
    /// A saved write named `first` was sent again, to a peer that had just shown that it held it.
    Again { first: String, outcome: Outcome },
    /// An attempt to admit or remove a guest.
    Share { guest: String, admits: bool, saved: bool },
    /// This word is written on a version that holds the guest's removal.
    Secret { guest: String, word: String },
    /// A guest got this text, which is empty for a write that was taken, or was refused.
    Visit { guest: String, shown: Option<String> },
    /// A settled replica's whole answer to a read, which must be the same on all.
    View { path: String, body: String },
    /// The reverts, undos and settlements that a settled replica lists, and the `copies` that only a prefix finds.
    Reverts { names: Vec<String>, copies: Vec<String> },
    /// Where the final text is marked as `merged`, `stranded` or `not_removed`, in Unicode scalar values.
    Marked { places: Vec<Range<usize>> },
    /// The final text, as stretches with the run that each is credited to.
    Authorship { stretches: Vec<(String, String)> },
    /// The text before a revert and after its undo, with nobody else at work.
    RoundTrip { run: String, before: String, after: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gesture {
    /// Moves a line in one edit.
    Move,
    /// Deletes a line, which the run's next edit pastes.
    Cut {
        text: String,
    },
    Paste,
    /// Pastes over this text. Its splices say what differs.
    PasteOver {
        text: String,
    },
    /// Takes back these edits of its own run.
    CtrlZ {
        keys: Vec<String>,
    },
}

/// A fault, from when it was fully in force until the tester had ended it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    /// The machines that it hit. For a partition, those on one side.
    pub machines: Vec<String>,
    pub from_us: u64,
    pub until_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The processes were killed, and the disk kept all that they had written.
    Kill,
    PowerLoss,
    Pause,
    /// No peer on these machines could exchange anything with a peer on any other.
    Partition,
    OneWayPartition,
    /// The machine came back with an empty disk.
    Replaced,
    OldDisk,
    FullDisk,
    SlowDisk,
    /// Anything else that excuses a delay, such as lost packets or a damaged file.
    Other,
}

/// Something that a peer may say only on evidence. `call.doc` is empty where it is about the whole cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub call: Call,
    pub said: Said,
}

/// A question that gets no answer is recorded as the negative one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Said {
    /// `why_not` is for people to read.
    Status { safe: bool, why_not: String },
    /// The machines of the replicas in the [`Read`] with the same call.
    Touch { in_touch: Vec<String>, others: Vec<String> },
    /// The document was created with this title, and that is saved.
    Stored { title: String },
    /// A search for a title. It is `whole` if nobody was `unreachable`.
    List { title: String, docs: Vec<String>, whole: bool },
    /// Whether an ID that names no document got 404.
    Absent { denied: bool },
    /// A sweep of an author who has stopped writing, first sent at `first_us`, and the runs that it gives as taken
    /// back and saved.
    Sweep { author: String, first_us: u64, runs: Vec<String>, complete: bool },
    /// A dry run of taking back an author in one document. It is `whole` if nobody was `unreachable`.
    Preview { author: String, runs: Vec<String>, whole: bool },
    /// A token's revocation is saved, and these machines may not know of it.
    Revoked { token: String, unconfirmed: Vec<String> },
    /// Whether a request with this token was let in.
    Entry { token: String, admitted: bool },
}
