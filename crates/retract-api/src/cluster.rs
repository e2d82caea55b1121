//! The caller, the cluster, and what an operator does to it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::AuthorKind;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Health {
    pub ready: bool,
    /// The members that this peer knows, itself included.
    pub peers: u32,
}

/// What the caller's token allows, and which peer answered.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Me {
    pub author: String,
    pub kind: AuthorKind,
    /// Names the token, for revoking it.
    pub token_id: String,
    #[schema(required = true)]
    pub expires_ms: Option<u64>,
    pub read_only: bool,
    /// The only documents that the token opens. Null if it is not limited.
    #[schema(required = true)]
    pub docs: Option<Vec<String>>,
    pub peer: String,
    pub machine: String,
}

/// Answers "is everything safe?".
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// Every peer is up, nothing is unsaved, and no document lacks a copy.
    pub safe: bool,
    pub documents: u64,
    /// How many changes are on one machine only. A busy cluster always has some for a moment.
    pub unsaved: u64,
    /// How many documents have fewer reachable copies than they should.
    pub short_of_copies: u64,
    pub peers: Vec<PeerStatus>,
    /// Some of the documents that are unsaved, short of copies or unreadable, of those that the caller may read.
    pub at_risk: Vec<DocAtRisk>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct PeerStatus {
    pub peer: String,
    pub machine: String,
    pub office: String,
    pub url: String,
    /// It answered just now. If not, its figures are 0.
    pub up: bool,
    pub draining: bool,
    pub laptop: bool,
    pub documents: u64,
    pub unsaved: u64,
    pub short_of_copies: u64,
    /// How long its oldest unsaved edit has waited.
    pub lag_ms: u64,
    /// Documents whose stored copy is damaged and not yet mended.
    pub damaged: u64,
    /// Documents that a later release has written to. It cannot serve them until it is upgraded.
    #[serde(default)]
    #[schema(required = true)]
    pub unreadable: u64,
    /// Why it can no longer write.
    #[schema(required = true)]
    pub disk_failure: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct DocAtRisk {
    pub id: String,
    pub title: String,
    pub copies: u32,
    pub wanted: u32,
    pub unsaved: bool,
}

/// Moves every document off a machine. It can be switched off once its peers hold none.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    pub machine: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Draining {
    pub peers: Vec<String>,
}

/// Stops one token or laptop credential from working on any peer, open live connections included.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Revoke {
    /// The token itself, or its ID.
    pub token: String,
    /// In place of `token`: all that were issued until now to this author, in any case or spacing of the name.
    pub author: Option<String>,
    /// With `author`: the time by the clock that dates the tokens, in case the peers' clocks are behind it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub now_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Revoked {
    /// Empty where an author was named.
    pub token_id: String,
    /// The token's author, or the spellings of the named author that peers have seen write or sign in. If there is
    /// none, the ID or name may be wrong, and nothing that is in use is known to have been revoked.
    #[serde(default)]
    #[schema(required = true)]
    pub authors: Vec<String>,
    /// Where an author was named: tokens that are dated after this still work.
    #[schema(required = true)]
    pub until_ms: Option<u64>,
}

/// The documents that the answering peer keeps a copy of, to work on offline.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Pins {
    pub docs: Vec<String>,
}
