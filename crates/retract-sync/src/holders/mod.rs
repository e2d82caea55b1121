//! A document lists the servers that hold it. The ring only says where copies should go.
//!
//! Only a *seated* holder confirms a change, and a holder is seated once two others have stored that it is listed. One that
//! leaves says so on top of all that it holds. So a reader who has heard everyone on its own copy's list has every
//! entry, and with them every saved change, whatever the rosters say.
//!
//! That chain has a *gap* where a listed holder can no longer say what it knew: its disk is gone, or it has left and this
//! copy lacks the change that says so. A copy with a gap, or with no list, asks every server until that is mended.
//!
//! | Part | Job |
//! | --- | --- |
//! | `tenure` | The entries, as attributes of the document |
//! | `departures` | The tenures that this disk has ended, so that no old copy can seat it again |
//! | `chores` | What a list needs from this peer, and the changes that do it |
//! | `rounds` | Whom that waits for, and whose turn it is |
//!
//! journal/holders.md has the argument.

mod chores;
mod departures;
mod rounds;
mod tenure;

use serde::{Deserialize, Serialize};

pub(crate) use self::departures::{BLOB, Departures};
pub(crate) use self::rounds::Seating;
pub use self::tenure::{Stage, Tenure};
pub(crate) use self::tenure::{all_stages, anchors, read_tenures};
use crate::catalog::CopyRole;
use crate::placement::Peers;
use crate::replica::{Context, Replica};
use crate::roster::Roster;
use crate::{DocId, MemberState, Node, PeerId};

/// What a copy's list means for this peer. It is worked out whenever the copy is placed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    pub is_seated: bool,
    pub has_gap: bool,
    /// The list has a tenure that this disk has ended, so the copy is not the one that its readers mean.
    pub has_left: bool,
}

/// What a holder can say of itself when it confirms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Rest {
    /// It may lack something that it has told another of.
    Unsound,
    /// It has voted for a plan that it has yet to write.
    HasOpenPlan,
    /// Only then does it leave, or let another holder be struck.
    Complete,
}

impl Replica {
    /// Those of this cluster. A backup brings its own cluster's along.
    pub fn tenures<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = &'a Tenure> {
        self.summary.tenures.iter().filter(|tenure| Some(tenure.cluster) == roster.cluster)
    }

    /// It is from an earlier release, another cluster or a laptop, and no home has written a list yet.
    pub fn is_unlisted(&self, roster: &Roster) -> bool {
        self.tenures(roster).next().is_none()
    }

    /// The servers that a reader has to hear.
    pub fn listed<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = PeerId> + 'a {
        let has_left = |peer| roster.get(peer).is_some_and(|member| member.state == MemberState::Left);
        self.tenures(roster).filter(move |it| it.stage < Stage::Lost && !has_left(it.peer)).map(|it| it.peer)
    }

    /// Those of them that confirm changes.
    pub fn seated<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = PeerId> + 'a {
        self.tenures(roster).filter(|it| it.stage == Stage::Seated && !it.is_lost(roster)).map(|it| it.peer)
    }

    pub fn seats(&self, roster: &Roster, peer: PeerId) -> bool {
        self.seated(roster).any(|seated| seated == peer)
    }

    /// The listed servers that are not among `homes`.
    pub fn former_homes(&self, roster: &Roster, homes: &[PeerId]) -> Peers {
        let mut former: Peers = self.listed(roster).filter(|peer| !homes.contains(peer)).collect();
        former.dedup();
        former
    }

    /// Reads the list again, and puts any chore on the agenda. The role and the homes are up to date.
    pub fn review_standing(&mut self, cx: &mut Context) {
        self.filed_as = None;
        let has_left = self.tenures(cx.roster).any(|it| it.stage < Stage::Lost && cx.has_forsaken(it));
        self.standing = Standing {
            is_seated: self.own_tenure(cx).is_some_and(|own| own.stage == Stage::Seated),
            has_gap: has_left
                || self.seated(cx.roster).next().is_none()
                || self.tenures(cx.roster).any(|it| it.is_lost(cx.roster)),
            has_left,
        };
        if self.chore(cx).is_some() {
            cx.agenda.seating.enqueue(cx.doc, self.loaded.is_some());
        }
    }

    /// The tenure under which this copy is held.
    fn own_tenure(&self, cx: &Context) -> Option<Tenure> {
        let is_own = |it: &&Tenure| it.peer == cx.me && !it.is_lost(cx.roster) && !cx.has_ended(it);
        self.tenures(cx.roster).filter(is_own).max_by_key(|it| it.stage).copied()
    }

    pub fn state_of_rest(&self, cx: &Context) -> Rest {
        match self.is_sound() {
            false => Rest::Unsound,
            true if self.standing.is_seated && cx.agenda.agreements.has_vote_in(cx.doc) => Rest::HasOpenPlan,
            true => Rest::Complete,
        }
    }
}

impl Context<'_> {
    fn has_ended(&self, tenure: &Tenure) -> bool {
        let is_of_this_disk = || self.roster.get(self.me).is_some_and(|own| own.disk == tenure.disk);
        tenure.peer == self.me && self.knowledge.departures.last(self.doc) >= Some(tenure.number) && is_of_this_disk()
    }

    /// It has ended, and the copy here may not be the one that was held under it.
    fn has_forsaken(&self, tenure: &Tenure) -> bool {
        self.has_ended(tenure) && !self.knowledge.departures.is_underway(self.doc)
    }
}

impl Node {
    /// The list in this peer's copy, in a fixed order, without the tenures that are gone. Two peers have the same list if
    /// these are equal.
    pub fn tenures(&self, doc: DocId) -> Vec<Tenure> {
        self.docs.get(&doc).into_iter().flat_map(|replica| replica.tenures(&self.roster)).copied().collect()
    }

    /// Whether this peer confirms the document's changes.
    pub fn is_seated(&self, doc: DocId) -> bool {
        self.docs.get(&doc).is_some_and(|replica| replica.standing.is_seated)
    }

    /// The servers that may hold a saved change of the document: those that the copy lists, after its homes, where any
    /// that it lacks would be.
    pub(crate) fn possible_holders(&self, doc: DocId) -> Vec<PeerId> {
        let replica = &self.docs[&doc];
        let mut others = match replica.state.is_whole() {
            true if !replica.standing.has_gap => Vec::new(),
            true if self.ring.machines() <= self.tuning.small_cluster => {
                self.ring.servers().map(|(peer, _)| peer).collect()
            }
            _ => self.ring.likely_holders(doc),
        };
        others.retain(|peer| *peer != self.me && !replica.servers().contains(peer));
        others.splice(..0, replica.servers().iter().copied());
        others
    }

    /// The copy is dropped once the homes have it. A holder whose disk has failed cannot write that it is gone.
    pub(crate) fn is_handing_on(&self, replica: &Replica) -> bool {
        replica.role == CopyRole::Guest || (replica.role == CopyRole::Leaving && self.disk.failure.is_some())
    }
}
