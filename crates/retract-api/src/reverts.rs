//! Taking edits back, undoing that, and the reports on both.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::common::is_default;
use crate::{AuthorKind, Hunk, Signed, Time, Unit};

/// Holds exactly one selection: `{run}`, `{run, through}`, `{run, include_unseen}`, `{run, passages}`,
/// `{run, clause}`, `{first, last}` or `{author, since?, until?}`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RevertRequest {
    /// Alone, the whole run. A peer that does not hold the run's end first asks the peer that is writing it.
    #[serde(skip_serializing_if = "is_default")]
    pub run: Option<String>,
    /// The whole run, once this peer holds this change.
    #[serde(skip_serializing_if = "is_default")]
    pub through: Option<String>,
    /// The whole run, now, with edits that this peer has not seen. For a writer that is cut off or gone.
    #[serde(skip_serializing_if = "is_default")]
    pub include_unseen: bool,
    /// Only these passages of the run, by their `id`.
    #[serde(skip_serializing_if = "is_default")]
    pub passages: Option<Vec<String>>,
    /// Only the run's passages in this clause.
    #[serde(skip_serializing_if = "is_default")]
    pub clause: Option<String>,
    /// With `last`: two changes of one run, and its edits between them.
    #[serde(skip_serializing_if = "is_default")]
    pub first: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    pub last: Option<String>,
    /// Every run that this author began from `since` to `until`.
    #[serde(skip_serializing_if = "is_default")]
    pub author: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    pub since: Option<Time>,
    #[serde(skip_serializing_if = "is_default")]
    pub until: Option<Time>,
    /// Says what would happen, and changes nothing.
    #[serde(skip_serializing_if = "is_default")]
    pub dry_run: bool,
    /// The `version` of the dry run that the reviewer saw. The reply's `moved` compares with it.
    #[serde(skip_serializing_if = "is_default")]
    pub previewed: Option<String>,
    /// Why. History shows it, and the run's writer is told.
    #[serde(skip_serializing_if = "is_default")]
    #[schema(max_length = 1000)]
    pub reason: String,
    /// What offsets in the reply count.
    #[serde(skip_serializing_if = "is_default")]
    pub unit: Unit,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UndoRevert {
    #[schema(max_length = 1000)]
    pub reason: String,
    pub unit: Unit,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

/// How the selected edits stand now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Reverted,
    Restored,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevertReply {
    /// Names this revert or undo. Null for a dry run, and where an author had no run to take back.
    #[schema(required = true)]
    pub revert: Option<String>,
    /// For a dry run, how the edits would stand.
    pub state: State,
    /// The document's version, which the offsets refer to.
    pub version: String,
    pub saved: bool,
    /// For a dry run, the offsets are into the text as it would be.
    pub kept: Vec<Kept>,
    /// The runs whose edits it names.
    pub runs: Vec<String>,
    /// False if it changes no text, as when the edits were already taken back.
    pub changed: bool,
    /// For a dry run, what would be removed and restored.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub hunks: Option<Vec<Hunk>>,
    /// The affected text changed between `previewed` and this revert.
    #[serde(default, skip_serializing_if = "is_default")]
    pub moved: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub undone_by: Option<Signed>,
}

/// A revert or an undo, as history lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Revert {
    pub revert: String,
    /// Reading the document `at` this change shows it just afterwards.
    pub change: String,
    pub author: String,
    pub kind: AuthorKind,
    pub reason: String,
    pub time_ms: u64,
    pub state: State,
    /// The runs whose edits it names.
    pub runs: Vec<String>,
    /// It names whole runs, not chosen edits.
    pub whole: bool,
    /// The authors of those runs, each once.
    #[serde(default)]
    #[schema(required = true)]
    pub run_authors: Vec<String>,
    /// It took edits back, as a revert and the undo of an undo do.
    #[serde(default)]
    #[schema(required = true)]
    pub takes_back: bool,
    /// It changed nothing, since an earlier one had done the same.
    #[serde(default)]
    #[schema(required = true)]
    pub redundant: bool,
    /// For an undo, the revert or undo that it undoes.
    #[schema(required = true)]
    pub undoes: Option<String>,
    /// The undo that lifted it, also where it lost a race to that undo.
    #[schema(required = true)]
    pub undone_by: Option<Signed>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RevertList {
    pub reverts: Vec<Revert>,
    /// The `cursor` of the next page. Null on the last.
    #[schema(required = true)]
    pub next: Option<String>,
}

/// A revert with what it leaves alone as things stand now. An undo's report is that of the revert it undoes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Report {
    #[serde(flatten)]
    pub revert: Revert,
    /// The document's version, which the offsets refer to.
    pub version: String,
    pub kept: Vec<Kept>,
}

/// What a revert or an undo removed and restored when it was made.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Effect {
    pub hunks: Vec<Hunk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeptKind {
    /// Would have come back, but someone else deleted or overwrote it, or another revert holds it.
    NotRestored,
    /// Would have been removed, but someone else had deleted it.
    AlreadyRemoved,
    /// Would have been removed, but it is the rest of a word that someone else overwrote in part.
    NotRemoved,
    /// Someone else's text, untouched, written inside the removed text or joined to one of its words.
    Stranded,
}

/// A place that a revert left alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Kept {
    /// Names the place, for settling it.
    pub id: String,
    pub kind: KeptKind,
    pub text: String,
    /// Where it is in the present text.
    pub at: u32,
    /// How much of the present text it is: 0 for the two kinds whose text is hidden.
    pub len: u32,
    pub by: Vec<Responsible>,
    /// Who settled it. Null while it is still marked.
    #[schema(required = true)]
    pub settled_by: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Responsible {
    pub author: String,
    pub change: String,
}

/// The places that standing reverts left alone and nobody has settled, in document order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Places {
    pub version: String,
    pub places: Vec<Place>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Place {
    #[serde(flatten)]
    pub kept: Kept,
    pub revert: String,
    /// The reverted passage that it is in, with the original, the run's words and the present text.
    #[schema(required = true)]
    pub passage: Option<crate::Passage>,
}

/// Takes the mark off a place, for everyone.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Settle {
    pub action: Settlement,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Settlement {
    /// Leaves the text as it is.
    #[default]
    Leave,
    /// Deletes the text that shows at the place, as an edit by the caller.
    Remove,
    /// Puts the passage's original back, as an edit by the caller.
    Restore,
}
