//! A sweep takes back all that one author did in a stretch of time, across the cluster, with one revert per document.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::common::is_default;
use crate::{Error, Kept, Spot, Time};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SweepRequest {
    #[schema(max_length = 1000)]
    pub author: String,
    pub since: Option<Time>,
    pub until: Option<Time>,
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
    /// If it is not done by then, the reply is 202 and the work goes on.
    pub wait_ms: Option<u64>,
}

/// The body of a call that is safe to repeat without a key.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UndoSweep {
    /// A repeat with the same key leaves what someone has taken back again since the first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

impl From<&Wait> for UndoSweep {
    fn from(wait: &Wait) -> Self {
        Self { key: None, wait_ms: wait.wait_ms }
    }
}

/// The progress and the report of a sweep, over the documents that the caller may read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Sweep {
    /// Names the sweep on every peer, also after restarts. Null for a dry run.
    #[schema(required = true)]
    pub sweep: Option<String>,
    /// For a dry run: pass this as `previewed`.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub preview: Option<String>,
    /// Every peer was asked, and no document is `pending` or `failed` or unsaved.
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
    /// The author's own reverts of other people's work, which are lifted.
    #[serde(default)]
    #[schema(required = true)]
    pub lifts: Vec<String>,
    /// Between peers, for a dry run: others' reverts that hold more of the author's runs.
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
    /// What existed here when the sweep began, as a time, a list, both, or a `cut`. With none, the replica looks that up.
    #[serde(default, skip_serializing_if = "is_default")]
    pub until_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub only: Option<Vec<String>>,
    /// Made by the peer that takes the sweep, where clocks disagree.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cut: Option<String>,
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
