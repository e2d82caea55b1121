//! The format level: one number for all that peers have to read alike, so that releases can be mixed.
//!
//! A level fixes the wire, the formats of changes, snapshots and stored files, the rules that plan edits, and placement. A
//! release reads every level up to its own, and writes by [`Node::level`]. That rises once every server lists a higher one,
//! and never falls. A handshake, a frame and the stored roster each begin with a level, in a layout that no release changes.
//! So a release takes nothing from a link or a folder that it might misread.

use std::fmt;

use retract_text::Document;
use serde::{Deserialize, Serialize};

use crate::{ClusterId, Credential, Member, Node, PeerId, Time};

/// Zero stands for the releases that had none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    pub const FIRST: Self = Self(1);
    /// What release 492499d6 would misread is written only once [`Node::level`] has reached this.
    pub const SECOND: Self = Self(2);
    /// Likewise for release f89a2b2c.
    pub const THIRD: Self = Self(3);
    /// The highest that this release knows. `docs/upgrading.md` says what each holds, and how to add one.
    pub const NEWEST: Self = Self::THIRD;

    /// Has a document write only what every server of this level reads as it is meant.
    pub(crate) fn govern(self, document: &mut Document) {
        document.allow_relisting(self >= Self::SECOND, self >= Self::THIRD);
        document.number_steps_by(match self {
            Self::FIRST => Some(5),
            Self::SECOND => Some(6),
            _ => None,
        });
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The program that a peer runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// The highest that it lists.
    pub level: Level,
    pub number: String,
}

impl Release {
    pub fn this() -> Self {
        Self { level: Level::NEWEST, number: env!("CARGO_PKG_VERSION").to_owned() }
    }
}

/// What each end says before there is a link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Greeting {
    cluster: Option<ClusterId>,
    /// The cluster's, as far as the sender has heard.
    level: Level,
    listed: Level,
}

/// Why two peers can have no link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("this peer does not list format level {0}, which the other has reached; upgrade it")]
    Outdated(Level),
    #[error("the other peer does not list format level {0}, which this one has reached; upgrade that peer")]
    OtherIsOutdated(Level),
    #[error("the laptop has reached format level {0}, and the server has not; finish upgrading the servers")]
    LaptopIsAhead(Level),
    #[error("the other peer belongs to another cluster")]
    OtherCluster,
}

impl Node {
    /// The level by which this peer writes. It is on its disk, so no restart lowers it.
    pub fn level(&self) -> Level {
        self.links.level()
    }

    /// The cluster's level, if this peer has heard that it is above those that it lists. It then has no link, keeps all
    /// that it holds, and goes on like any peer that is cut off.
    pub fn outdated_by(&self) -> Option<Level> {
        self.gossip.outdated_by
    }

    /// The highest that this peer has heard of.
    pub fn cluster_level(&self) -> Level {
        self.outdated_by().unwrap_or(self.roster.level)
    }

    pub fn release(&self) -> &Release {
        &self.own_entry().release
    }

    /// The member can have no link until it is upgraded.
    pub fn is_outdated(&self, member: &Member) -> bool {
        member.release.level < self.cluster_level()
    }

    pub fn greeting(&self) -> Greeting {
        Greeting { cluster: self.cluster(), level: self.cluster_level(), listed: self.release().level }
    }

    /// Comes before `handle_link_up`, once both greetings are sent. After an error, drop the connection as a failed dial.
    pub fn handle_greeting(&mut self, now: Time, from: &Credential, theirs: Greeting) -> Result<(), Mismatch> {
        self.enter(now);
        let is_server = *from == Credential::Server;
        if is_server && self.is_other_cluster(theirs.cluster) {
            // Its first frame names it, and ends the link. A lane that has yet to join would be taken in by then.
            return self.cluster().map(drop).ok_or(Mismatch::OtherCluster);
        }
        self.hear_level(is_server, theirs.level)?;
        match self.roster.level {
            level if theirs.listed < level => Err(Mismatch::OtherIsOutdated(level)),
            level if theirs.level < level && self.own_entry().is_laptop() => Err(Mismatch::LaptopIsAhead(level)),
            _ => Ok(()),
        }
    }

    /// Whether to take what a peer writes by this level. Only a server is believed that the cluster has reached it.
    pub(crate) fn hear_level(&mut self, is_server: bool, level: Level) -> Result<(), Mismatch> {
        if level > self.cluster_level() {
            if !is_server {
                return Err(Mismatch::LaptopIsAhead(level));
            } else if level <= self.release().level {
                self.raise_level(level);
            } else {
                self.gossip.outdated_by = Some(level);
                self.close_all_links();
            }
        }
        self.outdated_by().map_or(Ok(()), |level| Err(Mismatch::Outdated(level)))
    }

    /// Raises the level to the highest that every server lists, also those that are down.
    pub(crate) fn review_level(&mut self) {
        if self.release().level == self.roster.level || self.own_entry().is_laptop() || !self.is_roster_confirmed() {
            return;
        }
        let listed = self.members().filter(|member| !member.is_laptop()).map(|server| server.release.level).min();
        if let Some(level) = listed.filter(|listed| *listed > self.roster.level) {
            self.raise_level(level);
        }
    }

    /// A roster from an old disk, or from one side of a partition, may lack a server or its return to an earlier release.
    fn is_roster_confirmed(&self) -> bool {
        let is_laptop = |peer: PeerId| self.member(peer).is_some_and(Member::is_laptop);
        let agrees = |peer| self.is_healthy(peer) && self.links.open[&peer].last_beat.roster == self.roster.digest();
        self.hindrance().is_none()
            && self.has_company()
            && !self.gossip.is_ring_stale()
            && self.neighbours().into_iter().all(|peer| is_laptop(peer) || agrees(peer))
    }

    /// Placement follows it at once, and all else when the roster has been stored.
    fn raise_level(&mut self, level: Level) {
        self.roster.level = level;
        self.gossip.hasten_ring();
        self.gossip.hasten_store();
    }
}
