//! The caller, the cluster, and what an operator does to it.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::AuthorKind;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// It can take work and save it.
    pub ready: bool,
    /// Why it is not ready.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<NotReady>,
    /// The members that this peer knows, itself included.
    pub peers: u32,
    /// People can sign in here, at `/oauth/authorize`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sign_in: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NotReady {
    Joining,
    /// It reaches no other machine, so it saves nothing and hears of no revocation.
    CutOff,
    DiskFailed,
    Draining,
    Left,
    /// An earlier process runs under its identity.
    Twin,
    /// The cluster's format level is above those that it lists, so it has no link until it is upgraded.
    Outdated,
    /// It is handing its clients on, and then ends.
    Stopping,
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
    /// The only matter that it opens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub matter: Option<String>,
    #[serde(default)]
    #[schema(required = true)]
    pub groups: Vec<String>,
    /// Whom an agent works for.
    #[serde(default, rename = "for")]
    #[schema(required = true)]
    pub works_for: Option<String>,
    /// The token came from signing in.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub signed_in: bool,
    pub peer: String,
    pub machine: String,
    /// The peer reaches no other machine, so the token may have been revoked without its knowing.
    #[serde(default)]
    #[schema(required = true)]
    pub cut_off: bool,
}

/// Answers "is everything safe?".
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// Every server answered, no edit is held up, and all that was saved before the request is on disk at all its homes.
    pub safe: bool,
    /// So many servers are silent or in doubt that some documents may be in none of the counts.
    #[serde(default)]
    #[schema(required = true)]
    pub uncounted: bool,
    pub documents: u64,
    /// How many changes are on one machine only. A busy cluster always has some for a moment.
    pub unsaved: u64,
    /// How many documents have fewer whole copies in reach than they should.
    pub short_of_copies: u64,
    pub peers: Vec<PeerStatus>,
    /// Some of the documents that are unsaved, short of copies, unreadable or lacking changes, of those that the caller may read.
    pub at_risk: Vec<DocAtRisk>,
    /// While a server has one, the cluster is not safe.
    #[serde(default)]
    #[schema(required = true)]
    pub twins: Vec<Twin>,
    /// While there is one, the cluster is not safe.
    #[serde(default)]
    #[schema(required = true)]
    pub outsiders: Vec<Outsider>,
    /// The format level. It rises once every server lists a higher one, and never falls.
    #[serde(default)]
    #[schema(required = true)]
    pub level: u8,
}

impl ClusterStatus {
    /// What is left of the machine or peer of this name, whose drain has named these `ids`.
    pub fn remains_of(&self, name: &str, ids: &[String]) -> Vec<&PeerStatus> {
        self.peers.iter().filter(|peer| peer.machine == name || peer.peer == name || ids.contains(&peer.id)).collect()
    }

    /// Whether all of that is out of the cluster. A peer in doubt may just not have heard of it.
    pub fn has_left(&self, name: &str, ids: &[String]) -> bool {
        self.remains_of(name, ids).is_empty() && self.peers.iter().all(|peer| peer.doubt.is_none())
    }
}

/// A server that has the key but belongs to another cluster, as after a second `retract found`. Its links are refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Outsider {
    pub machine: String,
    pub url: String,
}

/// A process that was started under the identity of a running peer, as from a copy of its folder. It serves nobody.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Twin {
    /// The peer whose identity it had.
    pub peer: String,
    pub machine: String,
    pub url: String,
    pub laptop: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct PeerStatus {
    /// It stays the same when the peer's folder runs under another name.
    #[serde(default)]
    pub id: String,
    pub peer: String,
    pub machine: String,
    pub office: String,
    pub url: String,
    /// How many cores it uses, each for a lane with its own share of the documents. The figures are of all lanes.
    #[serde(default)]
    #[schema(required = true)]
    pub cores: u32,
    /// How many it could use. That is 1 for a peer which others dial on loopback, or of an earlier release.
    #[serde(default)]
    #[schema(required = true)]
    pub usable_cores: u32,
    /// All its lanes answered just now. One that did not adds nothing to the figures.
    pub up: bool,
    pub draining: bool,
    pub laptop: bool,
    pub documents: u64,
    pub unsaved: u64,
    pub short_of_copies: u64,
    /// How long its oldest unsaved edit has waited, or it has known of a change that it lacks.
    pub lag_ms: u64,
    /// Documents of which it knows that it lacks changes.
    #[serde(default)]
    #[schema(required = true)]
    pub behind: u64,
    /// Documents whose stored copy is damaged and not yet mended.
    pub damaged: u64,
    /// Documents that a later release has written to. It cannot serve them until it is upgraded.
    #[serde(default)]
    #[schema(required = true)]
    pub unreadable: u64,
    /// A laptop that may hold the only copy of a saved edit, since a server has lost data or was restarted under it.
    #[serde(default)]
    #[schema(required = true)]
    pub awaited: bool,
    /// Documents in which this laptop has edits that the servers refuse, since it cannot prove their author.
    #[serde(default)]
    #[schema(required = true)]
    pub refused: u64,
    /// Documents with a keyed write that it cannot finish while two of their holders are out of reach. Those hold up its drain.
    #[serde(default)]
    #[schema(required = true)]
    pub undecided: u64,
    /// Why it can no longer write.
    #[schema(required = true)]
    pub disk_failure: Option<String>,
    /// Why it cannot vouch for its figures, although it answered.
    #[serde(default)]
    #[schema(required = true)]
    pub doubt: Option<PeerDoubt>,
    /// The number of the release that it last ran. Empty for one from before 0.5.0.
    #[serde(default)]
    #[schema(required = true)]
    pub release: String,
    /// The highest format level that it lists. Below the cluster's, it has no link until it is upgraded.
    #[serde(default)]
    #[schema(required = true)]
    pub level: u8,
    /// Why it keeps its clients waiting, although it answers.
    #[serde(default)]
    #[schema(required = true)]
    pub sick: Option<Sickness>,
}

/// The last three are named once they have lasted for three seconds of four.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Sickness {
    /// It reaches no other machine.
    CutOff,
    /// Its timers go off 50 ms late.
    BusyProcessor,
    /// Its commits take 50 ms.
    SlowDisk,
    /// Its round trips to most machines take 50 ms more than they can.
    BadLink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PeerDoubt {
    /// It has not reached its cluster yet.
    Joining,
    /// It knows no other machine, and its disk may be from before they joined. Or it founded the cluster, and an address that it
    /// was told to join has never answered.
    Alone,
    /// After a crash or a restore, it is finding out what its disk holds.
    ReadingDisk,
    /// It was still waiting for other homes to say what they hold.
    CountingCopies,
    /// It knows other servers than the peer that was asked.
    OtherRoster,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct DocAtRisk {
    pub id: String,
    pub title: String,
    pub copies: u32,
    pub wanted: u32,
    pub unsaved: bool,
    /// Some of its changes are damaged, and no replica has them. That lasts until they turn up or an admin accepts it.
    #[serde(default)]
    #[schema(required = true)]
    pub lost_changes: bool,
}

/// Ends the alarm over a document's lost changes. The document stays as it reads now.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptLoss {
    pub doc: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LossAccepted {
    /// Those that had the alarm.
    pub peers: Vec<String>,
    /// Servers that did not answer. Any alarm of theirs stands.
    pub unreachable: Vec<String>,
}

/// Moves every document off a machine. It can be switched off once its peers hold none.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    /// A machine's name, or else one peer's.
    pub machine: String,
    /// Calls the drain off. The documents move back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cancel: bool,
    // Ends a drain that would wait for a dead machine for good. The gain was not measured. Off because it can give up
    // saved edits. Turn it on only when that machine's disk cannot be brought back. See
    // journal/bugs/replica-2-second-machine-given-up.md.
    /// Gives up a machine that does not answer although saved edits may be on its disk alone. That is so if it has
    /// been out of reach since another was given up, lost data or stopped, and is otherwise refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_loss: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Draining {
    pub peers: Vec<String>,
    /// The `id` of each in the cluster's status, which lists it until it has left.
    #[serde(default)]
    pub ids: Vec<String>,
    /// A server among them did not answer, and was removed at once. What only it held is lost unless it returns.
    #[serde(default)]
    #[schema(required = true)]
    pub given_up: bool,
}

/// Asks about someone else's token without showing it, as the editor does for the texts that an earlier user has left.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CheckToken {
    /// The token up to 22 characters after its last dot. That shows that it was issued, and lets nobody in.
    pub stub: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenChecked {
    /// As far as this peer has heard.
    pub revoked: bool,
}

/// Stops one token or laptop credential from working on any peer, open live connections included. An admin may name any.
/// A person may name those that they have made for agents, and the one that they signed in with.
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
    /// How long to wait for a second machine.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u64>,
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
    /// It is on the disks of two machines.
    #[serde(default)]
    #[schema(required = true)]
    pub saved: bool,
    /// The machines with a server that has not confirmed it. One that is cut off honours the token until it hears.
    #[serde(default)]
    #[schema(required = true)]
    pub unconfirmed: Vec<String>,
}

/// The documents that the answering peer keeps a copy of, to work on offline.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Pins {
    pub docs: Vec<String>,
}
