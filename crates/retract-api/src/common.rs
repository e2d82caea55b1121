//! Types that several calls share.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// What kind of author a token stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AuthorKind {
    Person,
    Agent,
    Admin,
    /// Someone whose edits or comments came in a Word file. No token has this kind.
    Outside,
}

/// What offsets and lengths count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    /// Unicode scalar values, as Python counts.
    #[default]
    Scalar,
    /// UTF-16 code units, as JavaScript counts.
    Utf16,
}

/// A moment, as milliseconds since 1970 or as RFC 3339 text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "a time is milliseconds since 1970, or text such as 2027-01-04T09:30:00Z")]
pub enum Time {
    Millis(u64),
    #[schema(format = DateTime)]
    Text(String),
}

/// The query that any read of a document takes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct Read {
    /// Waits until the peer holds this version, or these, parted by commas. A saved write's `Retract-After` header gives the next.
    #[serde(skip_serializing_if = "is_default")]
    pub after: Option<String>,
    // Gains an answer where the peer would wait or refuse. The gain was not measured. Off because the copy may lack
    // saved edits. Turn it on where an old text is better than none, as on a laptop that is offline. See
    // journal/evidence.md.
    /// Accepts this peer's own copy while it is still catching up.
    #[serde(skip_serializing_if = "is_default")]
    pub stale: bool,
    /// What offsets in the reply count.
    #[serde(skip_serializing_if = "is_default")]
    pub unit: Unit,
    /// How long to wait for `after`. The default is 5,000.
    #[serde(skip_serializing_if = "is_default")]
    pub wait_ms: Option<u64>,
}

/// Chooses a page of a list, newest first. The parameters of [`Read`] apply too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// How many entries, from 1 to 1,000. The default is 200.
    #[serde(skip_serializing_if = "is_default")]
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// The `next` of the page before.
    #[serde(skip_serializing_if = "is_default")]
    pub cursor: Option<String>,
    /// Only this author's entries.
    #[serde(skip_serializing_if = "is_default")]
    pub author: Option<String>,
    /// Only entries by this kind of author.
    #[serde(skip_serializing_if = "is_default")]
    pub kind: Option<AuthorKind>,
    /// Only runs with this task.
    #[serde(skip_serializing_if = "is_default")]
    pub task: Option<String>,
    /// Only runs that are in the review queue.
    #[serde(skip_serializing_if = "is_default")]
    pub waiting: bool,
    /// Only entries whose ID starts so.
    #[serde(skip_serializing_if = "is_default")]
    pub prefix: Option<String>,
}

/// The body of a write that needs nothing else.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Write {
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

/// The reply to a write that has nothing else to tell.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    pub version: String,
    pub saved: bool,
}

/// A peer that holds a document, or a former home that may still hold changes which its homes lack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Replica {
    pub peer: String,
    pub machine: String,
    /// Empty for a laptop other than the peer that answers, and for a server that has not run under the present key.
    pub url: String,
    /// False if the answering peer may lack edits that this one had saved two seconds ago.
    pub in_touch: bool,
    /// It is someone's laptop, which takes only its owner's edits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub laptop: bool,
}

/// One difference between two texts. Hunks are in document order, and `at` is an offset into the older text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hunk {
    pub at: u32,
    pub removed: String,
    pub inserted: String,
    /// A few words of the older text on each side.
    pub before: String,
    pub after: String,
    /// In a comparison of versions: the runs, reverts and undos that made this difference, oldest first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub by: Vec<crate::Writer>,
}

/// A stretch of a document, with a few words on each side.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Excerpt {
    pub at: u32,
    pub text: String,
    pub before: String,
    pub after: String,
    /// The name of the innermost clause that holds it.
    #[schema(required = true)]
    pub clause: Option<String>,
}

/// Who made a revert or an undo, when and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Signed {
    pub revert: String,
    pub author: String,
    pub kind: AuthorKind,
    pub reason: String,
    pub time_ms: u64,
}

/// What the caller of a keyed write knows of its other tries.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct Tries {
    /// Another peer may have had this key. If this one answers `cut_off`, it has stored nothing.
    #[serde(skip_serializing_if = "is_default")]
    pub resent: bool,
    // Gains a write where the peer would answer `cut_off`. Off because a retry on another peer could then take effect a second
    // time. Turn it on after that answer, as the clients do. See journal/one-key-one-change.md.
    /// Write without the other holders. The caller vouches that no other peer has taken this key, and that none will get it.
    #[serde(skip_serializing_if = "is_default")]
    pub alone: bool,
}
