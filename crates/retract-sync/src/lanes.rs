//! The peers of one process, which are its *lanes*.
//!
//! Each is a whole member, with its own ID and disk. They share a name, a machine and a port: lane N is dialled at
//! `HOST:PORT/N`, and the first at `HOST:PORT`. The operator's orders are for the first. The others stay for as long as it
//! does and the process wants them. See journal/lanes.md.

use std::collections::{BTreeMap, BTreeSet};

use crate::placement::is_lane_so_far;
use crate::roster::{self, Roster};
use crate::{DocId, Level, Member, MemberState, Node, PeerId, Profile};

/// The most peers that one process runs.
pub const MAX_LANES: usize = 16;

/// The process's address, and the lane there.
pub fn split_address(address: &str) -> (&str, usize) {
    let split = address.rsplit_once('/').and_then(|(process, lane)| Some((process, lane.parse().ok()?)));
    split.filter(|(_, lane)| (1..MAX_LANES).contains(lane)).unwrap_or((address, 0))
}

impl Profile {
    /// Its number among the peers of its process, from 0.
    pub fn lane(&self) -> usize {
        split_address(&self.address).1
    }

    /// What the lanes of one process have in common.
    pub fn process(&self) -> (&str, &str) {
        (&self.machine, split_address(&self.address).0)
    }

    /// What another lane of this first one's process says about itself, if its folder is empty.
    pub fn of_lane(&self, lane: usize) -> Self {
        let id = PeerId::derive(&self.id.to_string(), &lane.to_string());
        Self { id, address: format!("{}/{lane}", self.address), ..self.clone() }
    }
}

impl Member {
    /// A lane after the first that can save nothing yet. That lasts while a machine that must store its entry is away, so it
    /// takes no documents from its fellows until then.
    pub(crate) fn is_new_lane(&self) -> bool {
        !self.marks.is_known && self.profile.lane() > 0
    }
}

/// What a folder's roster says of its process.
#[derive(Default)]
pub struct StoredLanes {
    /// A peer has run on the folder.
    pub has_run: bool,
    /// That peer has left the cluster.
    pub has_left: bool,
    /// See [`Node::listed_lanes`].
    pub listed: BTreeSet<usize>,
}

impl StoredLanes {
    pub fn of(blobs: &BTreeMap<String, Vec<u8>>) -> Self {
        let Some(bytes) = blobs.get(roster::BLOB) else { return Self::default() };
        let roster = Roster::decode(bytes).unwrap_or_default();
        let own = roster.me.and_then(|me| roster.get(me));
        Self {
            has_run: roster.len() > 0,
            has_left: own.is_some_and(|own| own.state == MemberState::Left),
            listed: own.map(|own| listed_lanes(&roster, &own.profile)).unwrap_or_default(),
        }
    }
}

/// A process keeps its name when it moves to another address.
fn listed_lanes(roster: &Roster, own: &Profile) -> BTreeSet<usize> {
    let is_own = |it: &&Profile| it.process() == own.process() || (it.machine == own.machine && it.name == own.name);
    let present = roster.iter().filter(|it| it.state != MemberState::Left).map(|it| &it.profile);
    present.filter(is_own).map(Profile::lane).collect()
}

impl Node {
    /// The lanes that the cluster counts on this process to run.
    pub fn listed_lanes(&self) -> BTreeSet<usize> {
        listed_lanes(&self.roster, self.profile())
    }

    /// How many processes the members are, which is what an operator calls peers.
    pub fn processes(&self) -> usize {
        self.members().filter(|member| member.profile.lane() == 0).count()
    }

    /// The lane of this process that is the document's home, or would be if this machine were among its homes.
    pub fn lane_for(&self, doc: DocId) -> usize {
        let own = self.profile();
        let lane = self.ring.lane_on(&own.machine, doc).and_then(|peer| self.member(peer));
        lane.filter(|it| it.profile.process() == own.process()).map_or(0, |it| it.profile.lane())
    }

    /// For a document that is made here. It belongs to this lane, unless none does.
    pub fn new_own_doc_id(&mut self) -> DocId {
        let mut doc = self.new_doc_id();
        for _ in 0..16 * MAX_LANES {
            if self.lane_for(doc) == self.profile().lane() {
                break;
            }
            doc = self.new_doc_id();
        }
        doc
    }

    /// How many lanes the process wants. One beyond those hands its documents on and leaves. Call it before any event.
    pub fn set_cores(&mut self, cores: usize) {
        self.gossip.cores = Some(cores);
        self.gossip.hasten_ring();
    }

    /// The lanes of this process after the first that have a share of the documents.
    pub fn lanes_at_work(&self) -> impl Iterator<Item = usize> {
        let working = self.fellow_lanes().filter(|it| it.state == MemberState::Active && !it.is_new_lane());
        working.map(|it| it.profile.lane()).filter(|lane| *lane > 0)
    }

    /// This first lane's process has yet to put all that it wants to work, so documents are about to move.
    pub(crate) fn awaits_new_lanes(&self) -> bool {
        let is_missing = |lane| self.lanes_at_work().all(|other| other != lane);
        self.profile().lane() == 0
            && self.own_entry().state == MemberState::Active
            && self.cluster_level() >= Level::THIRD
            && (1..self.gossip.cores.unwrap_or(1)).any(is_missing)
    }

    /// The other lanes of this process, also those that have left.
    pub(crate) fn fellow_lanes(&self) -> impl Iterator<Item = &Member> {
        let servers = self.roster.iter().map(|it| &**it).filter(|it| !it.is_laptop() && it.id() != self.me);
        servers.filter(|it| it.profile.process() == self.profile().process())
    }

    /// Whom a survey from this peer is passed on to. The lane that got it from outside has asked its fellows and its counterparts,
    /// who each ask theirs. Only another process on a counterpart's machine may depend on the rest of this one's lanes.
    pub(crate) fn flood_targets_after(&self, from: PeerId) -> Vec<PeerId> {
        let own = self.own_entry();
        let is_fellow = |it: &Member| (it.profile.process(), it.state) == (own.profile.process(), own.state);
        let is_head = |it: &Member| it.profile.lane() == 0 && !is_fellow(it);
        let is_from_fellow = self.member(from).is_some_and(|it| !it.is_laptop() && is_fellow(it));
        let mut targets = self.flood_targets();
        targets.retain(|peer| *peer != from && (!is_from_fellow || self.member(*peer).is_none_or(is_head)));
        targets
    }

    /// Whether a server can have the document, as far as lanes go. A lane after the first gets only its own share, or had
    /// that when there were fewer, unless it says that it has strays.
    pub(crate) fn may_be_in_lane(&self, doc: DocId, peer: PeerId) -> bool {
        let has_strays = self.links.open.get(&peer).is_some_and(|link| link.last_beat.has_extras);
        has_strays || self.member(peer).is_none_or(|it| is_lane_so_far(doc, it.profile.lane()))
    }

    /// The first lane is the last to leave, so that a drain can be called off until then.
    pub(crate) fn awaits_fellow_lanes(&self) -> bool {
        self.profile().lane() == 0
            && self.fellow_lanes().any(|it| it.profile.lane() > 0 && it.state != MemberState::Left)
    }

    /// Call it before each new ring.
    pub(crate) fn follow_first_lane(&mut self) {
        let own = self.own_entry();
        if own.profile.lane() == 0 || own.is_given_up() || !self.gossip.joined {
            return;
        }
        let is_surplus = self.gossip.cores.is_some_and(|cores| own.profile.lane() >= cores);
        let first = self.fellow_lanes().filter(|it| it.profile.lane() == 0).map(|it| it.state).min();
        let state = match (own.state, first) {
            (MemberState::Active, _) if is_surplus => MemberState::Draining,
            (MemberState::Active, Some(MemberState::Draining | MemberState::Left)) => MemberState::Draining,
            (_, Some(MemberState::Active)) if !is_surplus => MemberState::Active,
            (state, _) => state,
        };
        if state != own.state {
            self.adopt(Member { state, ..own.clone() }.raised(1));
        }
    }
}
