//! Which cluster a folder belongs to.
//!
//! Only an operator founds one, by giving one folder a random ID. Any other folder takes that ID with its first whole
//! roster, and has no part in documents until then. So every server that answers descends from one founding, and no set
//! of empty folders can pass for a cluster.
//!
//! In a rebuild, any of the first servers may have the backups. So until its founder has met all that it was told to join, a
//! cluster is *gathering*: it denies no document, and serves none that a backup may have. The founder's entry says so, and
//! each server's says whether it has restored what no other machine has yet. Neither is given up without an explicit order.

use std::collections::{BTreeMap, BTreeSet};

use retract_store::{Disk, Recovered, Store};
use serde::{Deserialize, Serialize};

use crate::contacts::Reach;
use crate::knowledge::Condition;
use crate::member::Backups;
use crate::roster::{self, Roster};
use crate::wire::{self, Message};
use crate::{DocId, Level, Member, MemberState, Node, PeerId, Profile};

/// A refused server dials again well within this time, if it still runs.
const OUTSIDER_MS: u64 = 25_000;
const MOST_OUTSIDERS: usize = 20;
/// A founder's entry names the addresses that it awaits once they are so few.
const MOST_NAMED: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl ClusterId {
    /// Of a cluster that is older than IDs.
    pub const UPGRADED: Self = Self(0);
}

/// What a folder says about its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    None,
    Of(ClusterId),
    /// It must not be started or backed up: a new roster would replace its members and revocations.
    Unreadable,
    /// Likewise, since any of its files may be written by this level.
    Later(Level),
}

impl Membership {
    /// For a program that reads the levels up to `listed`.
    pub fn of(blobs: &BTreeMap<String, Vec<u8>>, listed: Level) -> Self {
        let level = blobs.get(roster::BLOB).map(|bytes| Roster::level_in(bytes));
        if let Some(later) = level.filter(|level| *level > listed) {
            return Self::Later(later);
        }
        match blobs.get(roster::BLOB).map(|bytes| Roster::decode(bytes)) {
            Some(None) => Self::Unreadable,
            roster => roster.flatten().and_then(|roster| roster.cluster).map_or(Self::None, Self::Of),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum FoundingError {
    #[error("it belongs to a cluster already")]
    Member,
    #[error("its roster cannot be read; a later release may have written it")]
    Unreadable,
    #[error(transparent)]
    Store(#[from] retract_store::Error),
}

/// Makes a stopped peer's folder the first of a new cluster. It may hold restored documents.
pub fn found<D: Disk>(store: &mut Store<D>, recovered: &Recovered, cluster: ClusterId) -> Result<(), FoundingError> {
    let mut roster = Roster::recover(recovered).ok_or(FoundingError::Unreadable)?;
    if roster.cluster.replace(cluster).is_some() {
        return Err(FoundingError::Member);
    }
    Ok(store.put_blob_now(roster::BLOB, &roster.encode())?)
}

/// The servers of other clusters that were refused lately, and when.
#[derive(Default)]
pub(crate) struct Outsiders(BTreeMap<PeerId, (Profile, u64)>);

#[derive(Default)]
pub(crate) struct Gathering {
    /// While it lasts: the founder, and when that first started. It changes only with the ring, which says whom a copy asks.
    founder: Option<(PeerId, u64)>,
    /// The awaited addresses at which a member has answered this server.
    answered: BTreeSet<String>,
}

impl Node {
    /// None while it is joining. A laptop has that of the server whose roster it took last.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.roster.cluster
    }

    /// For a lane, which belongs to its first lane's cluster, whoever else answers. Call it before any event.
    pub fn join_only(&mut self, cluster: Option<ClusterId>) {
        self.gossip.only_cluster = cluster;
    }

    pub(crate) fn review_gathering(&mut self) {
        let (own, backups) = (self.own_entry(), self.own_entry().backups());
        if !backups.is_gathering {
            return self.dial_for_founder();
        }
        let awaited = self.contacts.seeds.iter().filter(|seed| !self.has_come(seed)).take(MOST_NAMED + 1);
        let awaited = Vec::from_iter(awaited.cloned());
        let is_stranger = |peer: &PeerId| self.links.is_server(*peer) && self.member(*peer).is_none();
        if awaited.len() > MOST_NAMED || self.links.open.keys().any(is_stranger) {
            return;
        }
        let next = Backups { is_gathering: !awaited.is_empty(), awaited, ..backups };
        if next != backups {
            self.adopt(own.clone().with_backups(&next).raised(1));
        }
    }

    /// A founder that has died cannot say that the last server has come, and only a dial shows whom a host name stands for.
    fn dial_for_founder(&mut self) {
        let Some((founder, _)) = self.gossip.gathering.founder else { return };
        if self.is_healthy(founder) || self.own_entry().is_laptop() {
            return;
        }
        let mut awaited = self.member(founder).map(Member::backups).unwrap_or_default().awaited;
        awaited.retain(|address| !self.has_come(address));
        for address in awaited {
            if self.contacts.who_answered(&address).is_some_and(|peer| self.member(peer).is_some()) {
                self.gossip.gathering.answered.insert(address);
                self.gossip.hasten_ring();
            } else {
                self.dial(address);
            }
        }
    }

    fn has_come(&self, address: &str) -> bool {
        self.gossip.gathering.answered.contains(address) || self.roster.iter().any(|it| it.profile.address == address)
    }

    /// Call it on each new ring.
    pub(crate) fn find_gathering_founder(&mut self) {
        let still_gathers = |member: &&Member| {
            let Backups { is_gathering, awaited, .. } = member.backups();
            is_gathering && (awaited.is_empty() || !awaited.iter().all(|address| self.has_come(address)))
        };
        let founder = self.members().find(still_gathers).map(|founder| (founder.id(), founder.joined_ms));
        self.gossip.gathering.founder = founder;
    }

    /// This peer's entry, once it has found that of a life which its folder does not know.
    pub(crate) fn take_over_gathering(&mut self, earlier: &Member, own: Member) -> Member {
        let Backups { is_gathering, awaited, .. } = earlier.backups();
        if !is_gathering || earlier.state == MemberState::Left {
            return own;
        }
        self.contacts.seeds.extend(awaited);
        let backups = Backups { is_gathering, ..own.backups() };
        own.with_backups(&backups)
    }

    /// The cluster is new, and a server that its founder was told to join has yet to come.
    pub fn is_gathering(&self) -> bool {
        self.gossip.gathering.founder.is_some()
    }

    pub(crate) fn is_gathering_founder(&self, peer: PeerId) -> bool {
        self.gossip.gathering.founder.is_some_and(|(founder, _)| founder == peer)
    }

    /// A server that has yet to join may have a later backup of this copy.
    pub(crate) fn may_be_in_awaited_backup(&self, doc: DocId) -> bool {
        self.gossip.gathering.founder.is_some_and(|(_, founded_ms)| self.may_be_restored(doc, founded_ms))
    }

    /// No backup has a document that is younger than the cluster, as a laptop's new one is. Another cluster's list shows its
    /// age whatever the clocks said.
    fn may_be_restored(&self, doc: DocId, founded_ms: u64) -> bool {
        let (replica, summary) = (&self.docs[&doc], &self.docs[&doc].summary);
        replica.is_created()
            && replica.is_unlisted(&self.roster)
            && (summary.created_ms <= founded_ms || !summary.tenures.is_empty())
    }

    /// The other servers that have restored what may be on no other machine yet.
    fn restorers(&self) -> impl Iterator<Item = PeerId> {
        let is_server = !self.own_entry().is_laptop();
        self.members().filter(move |it| is_server && it.id() != self.me && it.backups().has_restored).map(Member::id)
    }

    /// Those that may have a later backup of this copy. However large the cluster, each has to be heard or given up.
    pub(crate) fn restorers_of(&self, doc: DocId) -> impl Iterator<Item = PeerId> {
        let (replica, founded_ms) = (&self.docs[&doc], || self.roster.iter().map(|it| it.joined_ms).min().unwrap_or(0));
        let is_in_doubt = !replica.state.is_caught_up() && replica.is_unlisted(&self.roster);
        (is_in_doubt && self.may_be_restored(doc, founded_ms())).then(|| self.restorers()).into_iter().flatten()
    }

    /// Whether lists leave out some copy, since such a server is silent.
    pub(crate) fn misses_a_restorer(&self) -> bool {
        let mut unchecked = self.agenda.census.documents(|kind| kind.condition != Condition::CaughtUp);
        self.restorers().any(|peer| self.is_silent(peer)) && unchecked.any(|doc| self.awaits_backups_of(doc))
    }

    fn is_silent(&self, peer: PeerId) -> bool {
        self.reach(peer) == Reach::Unreachable && self.has_tried(peer)
    }

    pub(crate) fn awaits_backups_of(&self, doc: DocId) -> bool {
        (self.may_be_in_awaited_backup(doc) && !self.own_entry().is_laptop())
            || self.restorers_of(doc).any(|peer| self.is_silent(peer))
    }

    /// Whether that can be so for any document.
    pub(crate) fn awaits_backups(&self) -> bool {
        (self.is_gathering() && !self.own_entry().is_laptop()) || self.restorers().any(|peer| self.is_silent(peer))
    }

    /// That backup may shut anyone out, so only admins are shown the copy or its title.
    pub(crate) fn may_lack_a_backup(&self, doc: DocId) -> bool {
        self.docs.get(&doc).is_some_and(|it| !it.state.is_caught_up()) && self.awaits_backups_of(doc)
    }

    pub(crate) fn is_outsider(&self, peer: PeerId, theirs: Option<ClusterId>) -> bool {
        self.is_other_cluster(theirs) && self.links.is_server(peer)
    }

    /// Never for a laptop, so that its offline work reaches a cluster that was restored and founded anew.
    pub(crate) fn is_other_cluster(&self, theirs: Option<ClusterId>) -> bool {
        let own = self.cluster().or(self.gossip.only_cluster);
        own.zip(theirs).is_some_and(|(own, theirs)| own != theirs) && !self.own_entry().is_laptop()
    }

    /// A link's first frame has its sender's entry, which is read only to name it.
    pub(crate) fn refuse_outsider(&mut self, peer: PeerId, messages: &[u8]) {
        let now_ms = self.now.steady_ms;
        self.outsiders.0.retain(|other, (_, at_ms)| *other != peer && now_ms - *at_ms < OUTSIDER_MS);
        if let Ok((Some(Message::Roster { members, .. }), _)) = wire::take(messages)
            && let Some(entry) = members.iter().find(|member| member.id() == peer)
            && self.outsiders.0.len() < MOST_OUTSIDERS
        {
            self.outsiders.0.insert(peer, (entry.profile.clone(), now_ms));
        }
        self.note_link_end(peer);
        self.close_link(peer);
    }

    pub(crate) fn outsiders(&self) -> Vec<Profile> {
        let is_present = |peer: PeerId, at_ms: u64| {
            self.now.steady_ms - at_ms < OUTSIDER_MS && self.links.cluster_of(peer) != self.cluster()
        };
        let present = self.outsiders.0.iter().filter(|(peer, (_, at_ms))| is_present(**peer, *at_ms));
        present.map(|(_, (profile, _))| profile.clone()).collect()
    }

    /// Documents pass only between peers that have both joined.
    pub(crate) fn may_hear(&self, from: PeerId, message: &Message) -> bool {
        !matches!(message, Message::Doc(..))
            || (self.cluster().is_some() && self.links.open.get(&from).is_some_and(|link| link.cluster.is_some()))
    }
}
