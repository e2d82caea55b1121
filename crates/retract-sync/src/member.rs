//! One entry of the roster.

use serde::{Deserialize, Serialize};

use crate::PeerId;

/// What a peer says about itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Profile {
    pub id: PeerId,
    pub name: String,
    /// Two copies on one machine count as one.
    pub machine: String,
    /// Empty where the cluster has no offices.
    pub office: String,
    /// Where other peers dial it.
    pub address: String,
    /// Where clients reach it.
    pub url: String,
    /// Set for a laptop, which is never a home and is never dialled.
    pub owner: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberState {
    Active,
    /// Handing its documents to others, at an operator's request.
    Draining,
    /// It holds nothing any more, or was removed while down.
    Left,
}

/// Of two entries for one peer the greater wins, so the order of the fields is the merge rule.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// Raised by the peer to correct its entry, and by an operator's order.
    pub incarnation: u64,
    pub state: MemberState,
    /// A neighbour could not reach it for the whole grace period.
    pub down: bool,
    /// When it first joined. Older members may hold documents that newer ones have yet to receive.
    pub joined_ms: u64,
    pub profile: Profile,
}

impl Member {
    pub fn id(&self) -> PeerId {
        self.profile.id
    }

    pub fn is_laptop(&self) -> bool {
        self.profile.owner.is_some()
    }

    pub fn can_be_home(&self) -> bool {
        self.state == MemberState::Active && !self.down && !self.is_laptop()
    }
}

/// What the far end of a link proved with its certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Credential {
    Server,
    /// The link is closed once `id` is revoked.
    Laptop {
        owner: String,
        id: String,
    },
}
