//! Runs: one author's stretch of work in one document.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AuthorKind, Signed};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenRun {
    #[serde(default)]
    #[schema(max_length = 1000)]
    pub label: String,
    /// A name that it shares with other runs, such as one rule of a playbook.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 1000)]
    pub task: Option<String>,
    // Groups typing into runs that nobody has to close. The gain was not measured. Off because a task that pauses would
    // be split, and not taken back as one. Turn it on for a person's typing. See journal/service.md.
    /// For typing: the peer closes the run after a minute's pause or ten minutes' length.
    #[serde(default)]
    pub automatic: bool,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RunOpened {
    pub run: String,
    /// The document's present version, which can be the first edit's `base`.
    pub version: String,
    pub saved: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RunClosed {
    pub run: String,
    /// The first and the last change that hold edits. Null if there are none.
    #[schema(required = true)]
    pub first: Option<String>,
    #[schema(required = true)]
    pub last: Option<String>,
    pub saved: bool,
    /// The reverts that hold some or all of this run now.
    pub reverted_by: Vec<Signed>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Run {
    pub run: String,
    pub author: String,
    pub kind: AuthorKind,
    /// For the kind `outside`, the name that its file claims. `author` is who brought the file in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub outside: Option<String>,
    /// It is all that a returned file changed without tracking it.
    #[serde(default)]
    #[schema(required = true)]
    pub untracked: bool,
    pub label: String,
    /// The name that it shares with other runs.
    #[serde(default)]
    #[schema(required = true)]
    pub task: Option<String>,
    /// The first and the last change that hold edits. Null if there are none.
    #[schema(required = true)]
    pub first: Option<String>,
    #[schema(required = true)]
    pub last: Option<String>,
    pub edits: u32,
    /// Characters written and removed.
    pub inserted: u32,
    pub deleted: u32,
    pub open: bool,
    /// The whole run stands taken back.
    pub reverted: bool,
    /// The latest reverts that hold some or all of it now, oldest first.
    pub reverted_by: Vec<Signed>,
    /// `open` while any of its passages is, else `taken_back` if all are, else `accepted`.
    #[serde(default)]
    #[schema(required = true)]
    pub review: Review,
    /// It is typing that the peer grouped.
    pub automatic: bool,
    pub started_ms: u64,
    #[schema(required = true)]
    pub closed_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RunList {
    pub runs: Vec<Run>,
    /// The `cursor` of the next page. Null on the last.
    #[schema(required = true)]
    pub next: Option<String>,
}

/// A run as readable passages, in document order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Redline {
    /// The version that the offsets refer to.
    pub version: String,
    pub run: Run,
    pub passages: Vec<Passage>,
}

/// One change that a run made, in whole words. It can be taken back alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Passage {
    /// Goes in a revert's `passages`.
    pub id: String,
    /// The stretch of the present text that the passage occupies.
    pub at: u32,
    pub len: u32,
    /// The stretch without the run's edits.
    pub original: String,
    /// The stretch as the run left it.
    pub written: String,
    /// The stretch as it is now.
    pub present: String,
    /// A few words of the present text on each side.
    pub before: String,
    pub after: String,
    /// The name of the innermost clause that holds it.
    #[schema(required = true)]
    pub clause: Option<String>,
    /// The name of the outermost.
    #[serde(default)]
    #[schema(required = true)]
    pub section: Option<String>,
    pub reverted: bool,
    #[serde(default)]
    #[schema(required = true)]
    pub review: Review,
    /// In a run's redline: what its author noted with its edits, the oldest first.
    #[serde(default)]
    #[schema(required = true)]
    pub notes: Vec<String>,
    /// Who last accepted it, while it is `accepted`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_by: Option<String>,
    /// Given if it is `open`, and some of its edits are accepted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub accepted_part: Option<AcceptedPart>,
    /// The parts of the present text in it that the run wrote.
    #[serde(default)]
    #[schema(required = true)]
    pub own: Vec<Extent>,
    /// Someone else has since edited inside it or against its edge.
    #[serde(default)]
    #[schema(required = true)]
    pub contested: bool,
    /// Given if it is contested and not yet taken back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub readings: Option<Readings>,
    /// If it is a move, the offset of its other end. The stretch is then the moved text, and may hold other passages.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_from: Option<u32>,
}

/// What the accepted edits of an open passage did. That is what `spare_accepted` leaves of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AcceptedPart {
    /// Who last accepted some of it.
    pub by: String,
    pub original: String,
    pub written: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Extent {
    pub at: u32,
    pub len: u32,
}

/// What would stand in the place of a contested passage's `present` under each choice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Readings {
    pub exact: String,
    pub keep: String,
    pub original: String,
    /// An earlier revert chose `keep` for it, and that stands.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub kept: bool,
    /// The authors who have edited in or against it.
    pub by: Vec<String>,
    /// Others' words that `original` deletes.
    pub removes: Vec<Removal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Removal {
    pub author: String,
    pub text: String,
}

/// Where a run or a passage stands with its reviewers. Take one that you do not know for `open`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Review {
    Accepted,
    TakenBack,
    #[default]
    #[serde(other)]
    Open,
}

/// Says that a person has read some edits and wants them. It changes no text.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Accept {
    /// The `version` at which the run was read. Its later edits stay open.
    pub previewed: String,
    /// Only these passages.
    pub passages: Option<Vec<String>>,
    /// False lifts the acceptance. The default is true.
    pub accepted: Option<bool>,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RunAccepted {
    /// That of the whole run now.
    pub review: Review,
    pub version: String,
    pub saved: bool,
}
