//! A sweep takes back all that one author did in a stretch of time, across the cluster, with one revert per document.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::common::is_default;
use crate::{Error, Kept, Spot, Time, Unit};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SweepRequest {
    #[schema(max_length = 1000)]
    pub author: String,
    pub since: Option<Time>,
    pub until: Option<Time>,
    /// Only the author's runs with this task.
    #[serde(default, skip_serializing_if = "is_default")]
    pub task: Option<String>,
    /// Only in this matter's documents.
    #[serde(default, skip_serializing_if = "is_default")]
    pub matter: Option<String>,
    // Off because taking back an author means all that they wrote. Turn it on to clear what nobody has reviewed. See
    // journal/comments-and-acceptances.md.
    /// Leaves the edits that a person has accepted.
    #[serde(default, skip_serializing_if = "is_default")]
    pub spare_accepted: bool,
    /// Says what would happen, and changes nothing.
    #[serde(default)]
    pub dry_run: bool,
    /// The `preview` of a dry run. The sweep then takes back nothing that the dry run did not list.
    #[serde(default, skip_serializing_if = "is_default")]
    pub previewed: Option<String>,
    #[serde(default)]
    #[schema(max_length = 1000)]
    pub reason: String,
    pub key: Option<String>,
    /// What offsets in the reply count.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unit: Unit,
    /// If it is not done by then, the reply is 202 and the work goes on.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReadSweep {
    /// What offsets in the reply count.
    #[serde(default, skip_serializing_if = "is_default")]
    #[param(required = false)]
    pub unit: Unit,
}

/// The body of a call that is safe to repeat without a key.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResumeSweep {
    /// What to do with all that the sweep lists as `unsure`. That is recorded, so later calls need not repeat it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unsure: Option<UnsureChoice>,
    /// The `preview` of the reply that `unsure` answers. Work that has turned up since then stays unsure.
    #[serde(default, skip_serializing_if = "is_default")]
    pub previewed: Option<String>,
    /// What offsets in the reply count.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unit: Unit,
    pub wait_ms: Option<u64>,
}

impl From<&Wait> for ResumeSweep {
    fn from(wait: &Wait) -> Self {
        Self { wait_ms: wait.wait_ms, ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UnsureChoice {
    Take,
    Leave,
}

/// Work that the sweep did not see, and that may have been on the peers that it could not reach. So it may be earlier or later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unsure {
    /// A run, or if `is_revert` a revert, a settlement or an undo.
    pub id: String,
    pub is_revert: bool,
    /// A run's label, or a revert's reason.
    pub label: String,
    /// By the clock of the peer that took it.
    pub started_ms: u64,
    pub edits: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UndoSweep {
    /// A repeat with the same key leaves what someone has taken back again since the first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub key: Option<String>,
    /// What offsets in the reply count.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unit: Unit,
    pub wait_ms: Option<u64>,
}

impl From<&Wait> for UndoSweep {
    fn from(wait: &Wait) -> Self {
        Self { wait_ms: wait.wait_ms, ..Self::default() }
    }
}

/// The progress and the report of a sweep, over the documents that the caller may read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Sweep {
    /// Names the sweep on every peer, also after restarts. Null for a dry run.
    #[schema(required = true)]
    pub sweep: Option<String>,
    /// For a dry run, and where work is `unsure`: pass this as `previewed`.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub preview: Option<String>,
    /// Every peer was asked, and no document is `pending`, `failed` or unsaved, or has work that is `unsure`.
    pub complete: bool,
    pub docs: Vec<SweptDoc>,
    /// Peers that did not answer. Resume the sweep to cover a document that only they hold.
    pub unreachable: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SweptDoc {
    pub doc: String,
    pub title: String,
    pub state: SweptState,
    /// This document's revert, which can also be read or undone alone.
    #[schema(required = true)]
    pub revert: Option<String>,
    pub runs: Vec<String>,
    /// The author's own reverts, settlements and undos, which are cancelled.
    #[serde(default)]
    #[schema(required = true)]
    pub lifts: Vec<String>,
    /// It stays until a resume says whether to take it.
    #[serde(default)]
    #[schema(required = true)]
    pub unsure: Vec<Unsure>,
    /// Between peers, for a dry run: the author's work that others have taken back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(ignore)]
    pub relies_on: Vec<String>,
    /// How many edits `runs` hold.
    pub edits: u32,
    pub kept: Vec<Kept>,
    /// What a reviewer has to decide there, as in a revert's report.
    #[serde(default)]
    #[schema(required = true)]
    pub spots: Vec<Spot>,
    pub saved: bool,
    /// What is saved of that. Pass it as `after`, like a write's `Retract-After`, to read no text from before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub after: Option<String>,
    /// Why it `failed`.
    #[schema(required = true)]
    pub error: Option<Error>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SweptState {
    /// Not taken back yet. Every document of a dry run is so.
    Pending,
    Reverted,
    /// Taken back, and that has been undone.
    Restored,
    /// Unchanged, or after an undo not wholly restored. Repeating the call tries again.
    Failed,
}

/// One document's part of a sweep. The peer that takes a sweep sends this to a replica of each document.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SweepStep {
    pub action: SweepAction,
    /// What the sweep saw here, as the peer that takes it packs that. Without it, the replica looks that up.
    #[serde(default, skip_serializing_if = "is_default")]
    pub scope: Option<String>,
    /// The version in which the caller was found to have access. A replica that would refuse them catches up with it first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub seen: Option<String>,
    /// An undo's key.
    #[serde(default, skip_serializing_if = "is_default")]
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SweepAction {
    Look,
    Revert,
    Undo,
}
