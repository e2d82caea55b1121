//! Joining, spreading and storing the roster, and marking members down.
//!
//! News is flooded over a few links. Each heartbeat carries the roster's digest, which repairs what a flood missed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use retract_store::Request;

use crate::founding::Gathering;
use crate::identity::Identity;
use crate::member::KeyMark;
use crate::revocations::Revocations;
use crate::roster;
use crate::wire::Message;
use crate::{Action, Level, Marks, Member, MemberState, Node, PeerId, Profile, Release, Ring};

/// How many servers each piece of news is passed to.
const FANOUT: usize = 6;
/// After a partition, links come back one at a time. Those that are last must not be taken for dead.
const RELINK_MS: u64 = 10_000;
/// From this many members on, a whole roster costs enough to be sent sparingly.
const LARGE_ROSTER: usize = 100;
const ASK_EVERY_MS: u64 = 500;
/// While news keeps coming, digests differ anyway, so asking is mostly waste.
const ASK_WHILE_BUSY_EVERY_MS: u64 = 3_000;

#[derive(Default)]
pub(crate) struct Gossip {
    /// Its folder belongs to a cluster, and it has not stepped aside for a twin.
    pub joined: bool,
    /// See [`Node::set_cores`].
    pub cores: Option<usize>,
    /// See [`Node::join_only`].
    pub only_cluster: Option<crate::ClusterId>,
    pub identity: Identity,
    pub gathering: Gathering,
    /// See [`Node::outdated_by`].
    pub outdated_by: Option<Level>,
    pub revocations: Revocations,
    news: BTreeSet<PeerId>,
    changed_ms: u64,
    /// When this peer last reached no more than half of its neighbours' machines.
    outnumbered_ms: u64,
    asked_ms: Option<u64>,
    /// How often a newcomer has asked for its first roster.
    unanswered: u32,
    /// On a laptop: it has entries that the servers lack, and only all of theirs can show which.
    wants_all: bool,
    /// The ring and the stored roster follow the roster at a pace that slows as it grows.
    ring_is_stale: bool,
    next_ring_ms: u64,
    next_flood_ms: u64,
    unstored: bool,
    storing: bool,
    next_store_ms: u64,
    /// How many times this process has stored the roster.
    pub stores: u64,
    /// The store that has the operator's last order.
    pub ordered_by: u64,
    /// Its own, as they are on the disk and on the way there.
    pub stored_marks: Marks,
    storing_marks: Marks,
    storing_level: Level,
    pub usable_cores: usize,
}

impl Gossip {
    /// A new folder's first roster, which holds its ID, is on its way to the disk.
    pub fn is_storing_its_id(&self) -> bool {
        self.storing && !self.identity.is_stored
    }

    pub fn is_busy(&self) -> bool {
        self.ring_is_stale || !self.news.is_empty() || self.revocations.is_busy()
    }

    pub fn is_ring_stale(&self) -> bool {
        self.ring_is_stale
    }

    pub fn hasten_ring(&mut self) {
        (self.ring_is_stale, self.next_ring_ms) = (true, 0);
    }

    /// What [`Self::stores`] will be once the roster is on the disk as it is now.
    pub fn next_store(&self) -> u64 {
        self.stores + 1 + u64::from(self.storing)
    }

    pub fn store_in_time(&mut self) {
        self.unstored = true;
    }

    pub fn hasten_store(&mut self) {
        (self.unstored, self.next_store_ms) = (true, 0);
    }
}

impl Node {
    /// It has joined a cluster, or founded one.
    pub fn is_ready(&self) -> bool {
        self.gossip.joined
    }

    /// In ID order, itself included, without those that have left.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.roster.iter().map(|member| &**member).filter(|member| member.state != MemberState::Left)
    }

    pub fn member(&self, peer: PeerId) -> Option<&Member> {
        self.roster.get(peer).map(|member| &**member)
    }

    pub(crate) fn own_entry(&self) -> &Member {
        self.member(self.me).expect("a peer is in its own roster")
    }

    pub(crate) fn start_membership(
        &mut self,
        profile: Profile,
        key_mark: KeyMark,
        release: Release,
        join: Vec<String>,
        blobs: &BTreeMap<String, Vec<u8>>,
    ) {
        self.contacts.set_seeds(join.into_iter().filter(|address| *address != profile.address).collect(), self.me.0);
        self.gossip.joined = self.roster.cluster.is_some();
        self.begin_life(profile, key_mark, release, blobs);
        self.start_briefing();
        self.gossip.hasten_ring();
        self.gossip.hasten_store();
        self.follow_roster();
    }

    /// Whether the roster lists a server on another machine.
    pub(crate) fn has_company(&self) -> bool {
        let own_machine = &self.own_entry().profile.machine;
        self.members().any(|member| member.profile.machine != *own_machine && !member.is_laptop())
    }

    /// Whether the peer is on this machine. Such a one shares its clock and its absences, and so is a witness of neither.
    pub(crate) fn is_beside(&self, peer: PeerId) -> bool {
        self.member(peer).is_some_and(|it| it.profile.machine == self.profile().machine)
    }

    /// It knows no other machine, but was told to join one. So its cluster is new, or its disk is from when it was.
    pub(crate) fn expects_company(&self) -> bool {
        let is_listed = |seed: &String| self.roster.iter().any(|member| member.profile.address == *seed);
        !self.has_company() && !self.contacts.seeds.iter().all(is_listed)
    }

    /// With the far end's own entry, since two processes of one identity take each other's links too soon to ask.
    pub(crate) fn introduce_to(&mut self, peer: PeerId) {
        let members = [self.me, peer].into_iter().filter_map(|peer| self.roster.get(peer).cloned()).collect();
        self.links.send(peer, &Message::Roster { members, revoked: Vec::new(), whole_of: None });
    }

    pub(crate) fn compare_rosters(&mut self, from: PeerId, digest: u64) {
        let now_ms = self.now.steady_ms;
        let settled =
            !self.gossip.joined || self.roster.len() < LARGE_ROSTER || now_ms - self.gossip.changed_ms >= ASK_EVERY_MS;
        let gap_ms = if settled { ASK_EVERY_MS } else { ASK_WHILE_BUSY_EVERY_MS };
        // When thousands join at once, asking a slow seed again would only make it slower.
        let gap_ms = gap_ms.max(ASK_EVERY_MS << self.gossip.unanswered.saturating_sub(2).min(4));
        let due = self.gossip.asked_ms.is_none_or(|asked_ms| now_ms - asked_ms >= gap_ms);
        if self.links.cluster_of(from).is_none() {
            // A laptop or a newcomer is believed only about itself, and says that unasked.
        } else if due && (digest != self.roster.digest() || !self.gossip.joined) {
            self.gossip.asked_ms = Some(now_ms);
            self.gossip.unanswered += u32::from(!self.gossip.joined);
            let buckets = if self.gossip.wants_all { Vec::new() } else { self.roster.buckets() };
            let ask = Message::AskRoster { buckets, revocations: self.roster.revoked_digest() };
            self.tell_of_register(from);
            self.links.send(from, &ask);
        }
        if digest == self.roster.digest() && self.gossip.joined && self.links.cluster_of(from).is_some() {
            self.note_whole_roster(from);
        }
        if digest != self.roster.digest() && self.own_entry().is_laptop() {
            self.introduce_to(from);
        }
    }

    pub(crate) fn on_ask_roster(&mut self, from: PeerId, buckets: &[u64], revocations: u64) {
        let (members, now_ms) = (self.roster.differing(buckets), self.now.steady_ms);
        if let Some(link) = self.links.open.get_mut(&from).filter(|_| members.len() > LARGE_ROSTER) {
            // Questions pile up at a seed that is behind, and the first answer is still on its way.
            if now_ms < link.next_roster_ms {
                return;
            }
            link.next_roster_ms = now_ms + ASK_WHILE_BUSY_EVERY_MS;
        }
        let revoked = self.revoked_unless(from, revocations);
        self.links.send(from, &Message::Roster { members, revoked, whole_of: Some(self.roster.len()) });
    }

    pub(crate) fn on_roster(
        &mut self,
        from: PeerId,
        members: Vec<Arc<Member>>,
        revoked: Vec<String>,
        whole_of: Option<usize>,
    ) {
        let cluster = self.links.cluster_of(from).filter(|_| whole_of.is_some());
        let whole = cluster.is_some();
        let is_beside = members.iter().any(|it| it.id() == from && it.profile.machine == self.profile().machine);
        let Some(link) = self.links.open.get_mut(&from) else { return };
        link.is_beside |= is_beside;
        if let Some(owner) = link.owner() {
            let own = |member: &Arc<Member>| member.id() == from && member.profile.owner.as_deref() == Some(owner);
            let news = members.into_iter().find(own).filter(|member| self.roster.is_news(member));
            if let Some(member) = news.and_then(|member| self.number_loss_of(Arc::unwrap_or_clone(member))) {
                self.merge_member(member.into());
            }
            self.retire_former_ids(from);
        } else {
            self.settle_identity(&members, whole);
            if whole && self.own_entry().is_laptop() {
                // A laptop may have heard news that every server then lost in a crash, and it cannot tell them.
                members.iter().filter(|it| it.id() != self.me).for_each(|member| self.roster.yield_to(member));
            }
            if let Some(size) = whole_of.filter(|_| self.own_entry().is_laptop()) {
                self.forget_strangers(from, &members, size);
            }
            let own_news = std::mem::take(&mut self.gossip.news);
            members.into_iter().for_each(|member| self.merge_member(member));
            self.take_revocations(from, revoked);
            if whole && self.roster.cluster != cluster {
                self.roster.cluster = cluster;
                self.gossip.hasten_store();
            }
            if whole && !self.gossip.joined && !self.is_twin() {
                (self.gossip.joined, self.gossip.unanswered) = (true, 0);
                self.gossip.next_ring_ms = 0;
                if self.roster.len() > LARGE_ROSTER {
                    // What a newcomer learns from its seed is news to nobody else.
                    self.gossip.news.retain(|peer| *peer == self.me);
                }
            }
            self.gossip.news.extend(own_news);
            if whole {
                self.note_whole_roster(from);
            }
        }
        self.follow_roster();
    }

    /// On a laptop, which cannot tell servers of anyone: drops the entries that the servers do not have, as after a
    /// rebuild from backups. One server can be behind or have an old disk, so it takes two machines that agree.
    fn forget_strangers(&mut self, from: PeerId, members: &[Arc<Member>], size: usize) {
        let servers = || self.links.open.iter().filter(|(_, link)| link.is_server() && link.cluster.is_some());
        let theirs = self.links.open.get(&from).map(|link| link.last_beat.roster);
        let agreeing = servers().filter(|(_, link)| Some(link.last_beat.roster) == theirs).map(|(peer, _)| *peer);
        let agreeing = Vec::from_iter(agreeing.filter(|peer| self.member(*peer).is_some()));
        let is_agreed = agreeing.contains(&from) && self.count_machines(&agreeing) > 1;
        self.gossip.wants_all = is_agreed && members.len() < size && self.roster.len() > size;
        if is_agreed && members.len() == size {
            let listed: BTreeSet<PeerId> = members.iter().map(|member| member.id()).collect();
            let is_kept =
                |peer: &PeerId| *peer == self.me || listed.contains(peer) || self.links.open.contains_key(peer);
            for peer in Vec::from_iter(self.roster.iter().map(|member| member.id()).filter(|peer| !is_kept(peer))) {
                self.roster.forget(peer);
                self.gossip.hasten_ring();
                self.gossip.hasten_store();
            }
        }
    }

    fn merge_member(&mut self, member: Arc<Member>) {
        if member.id() == self.me {
            self.merge_own_entry(member);
        } else if self.roster.is_news(&member) {
            self.contacts.seeds.remove(&member.profile.address);
            self.contacts.restart_grace(member.id(), self.now.steady_ms);
            self.adopt(member.clone());
            if member.is_laptop() {
                self.retire_former_ids_at(&member.profile);
            }
        }
    }

    /// A peer accepts being called down only while its disk cannot be used.
    pub(crate) fn deny_being_down(&mut self) {
        let own = Member::clone(self.own_entry());
        if own.down {
            self.adopt(Member { down: false, ..own }.raised(1));
        }
    }

    pub(crate) fn adopt(&mut self, member: impl Into<Arc<Member>>) {
        let member = member.into();
        let peer = member.id();
        // Every laptop restarts now and then, which must not have each server place its documents afresh.
        let matters = self.member(peer).is_none_or(|known| !known.is_but_for_life(&member));
        let has_new_marks = self.member(peer).is_some_and(|known| known.marks != member.marks);
        if self.member(peer).is_none() {
            self.note_newcomer(&member);
        }
        if self.roster.is_news(&member) {
            self.note_address(&member);
        }
        if self.roster.merge(member.clone()) {
            self.gossip.news.insert(peer);
            self.gossip.changed_ms = self.now.steady_ms;
            self.gossip.ring_is_stale |= matters;
            self.gossip.unstored |= matters || has_new_marks || peer == self.me || !member.is_laptop();
        }
    }

    /// Passes news on, and brings the ring and the stored roster up to date, each if it is due.
    pub(crate) fn follow_roster(&mut self) {
        let (now_ms, size) = (self.now.steady_ms, self.roster.len() as u64);
        self.announce_loss();
        self.await_visitors_of_ended_lives();
        self.review_being_known();
        self.review_gathering();
        if self.gossip.ring_is_stale && now_ms >= self.gossip.next_ring_ms {
            self.follow_first_lane();
            self.retire_replaced_servers();
            self.void_rash_orders();
            self.announce_loss();
            self.gossip.ring_is_stale = false;
            self.gossip.next_ring_ms = now_ms + size / 4;
            self.ring = Ring::new(self.roster.iter().map(|member| &**member), self.roster.level)
                .small_up_to(self.tuning.small_cluster);
            self.contacts.adjacent = self.ring.adjacent(self.me);
            self.find_gathering_founder();
            self.place_all();
            self.doubt_partners();
            self.dial_absent();
        }
        if now_ms >= self.gossip.next_flood_ms {
            self.flood_news();
        }
        let (marks, gossip) = (self.own_entry().marks, &mut self.gossip);
        if gossip.unstored && gossip.joined && !gossip.storing && now_ms >= gossip.next_store_ms {
            (gossip.unstored, gossip.storing, gossip.next_store_ms) = (false, true, now_ms + size);
            (gossip.storing_marks, gossip.storing_level) = (marks, self.roster.level);
            gossip.revocations.begin_storing();
            let request = Request::PutBlob { name: roster::BLOB.to_owned(), bytes: self.roster.encode() };
            self.actions.push_back(Action::Disk(request));
        }
    }

    pub(crate) fn on_roster_stored(&mut self) {
        (self.gossip.storing, self.gossip.stores) = (false, self.gossip.stores + 1);
        self.gossip.stored_marks = self.gossip.storing_marks;
        if self.gossip.storing_level > self.level() {
            self.links.raise_level(self.gossip.storing_level);
            self.beat_soon();
        }
        self.note_life_stored();
        self.acknowledge_newcomers();
        self.acknowledge_visitors();
        self.gossip.revocations.end_storing();
        self.note_dates_stored();
        self.follow_roster();
    }

    fn flood_news(&mut self) {
        if self.gossip.news.is_empty() && self.gossip.revocations.news.is_empty() {
            return;
        }
        self.gossip.next_flood_ms = self.now.steady_ms + self.roster.len() as u64 / 25;
        let news = std::mem::take(&mut self.gossip.news);
        let members = news.into_iter().filter_map(|peer| self.roster.get(peer).cloned()).collect();
        let mut message =
            Message::Roster { members, revoked: std::mem::take(&mut self.gossip.revocations.news), whole_of: None };
        self.flood_targets().into_iter().for_each(|peer| self.links.send(peer, &message));
        if let Message::Roster { revoked, .. } = &mut message {
            revoked.retain(|name| !crate::firm::is_entry(name));
        }
        let laptops = self.links.open.iter().filter(|(_, link)| !link.is_server()).map(|(peer, _)| *peer);
        Vec::from_iter(laptops).into_iter().for_each(|peer| self.links.send(peer, &message));
    }

    /// Every linked server that is adjacent on the ring, topped up with others while those links are being made.
    pub(crate) fn flood_targets(&self) -> Vec<PeerId> {
        let servers = self.links.open.iter().filter(|(_, link)| link.is_server()).map(|(peer, _)| *peer);
        let (mut targets, others): (Vec<_>, Vec<_>) = servers.partition(|peer| self.contacts.adjacent.contains(peer));
        let lacking = FANOUT.saturating_sub(targets.len());
        targets.extend(others.into_iter().take(lacking));
        targets
    }

    /// Declares neighbours down after the grace period, and ends this peer's own drain.
    pub(crate) fn review_members(&mut self) {
        if self.own_entry().is_laptop() || !self.gossip.joined {
            return;
        }
        let neighbours = self.neighbours();
        let watched = neighbours.iter().filter_map(|peer| self.roster.get(*peer));
        let watched: Vec<Arc<Member>> = watched.filter(|member| !member.is_laptop() && !member.down).cloned().collect();
        let machines = |only_healthy: bool| {
            let counted = watched.iter().map(|member| &**member).filter(|it| !only_healthy || self.is_healthy(it.id()));
            counted.chain([self.own_entry()]).map(|member| &member.profile.machine).collect::<BTreeSet<_>>().len()
        };
        // A peer that reaches only a minority is more likely the one that is cut off. Machines count, not peers:
        // one dead machine can have had most of them.
        if 2 * machines(true) <= machines(false) {
            self.gossip.outnumbered_ms = self.now.steady_ms;
        }
        if self.now.steady_ms - self.gossip.outnumbered_ms >= RELINK_MS.min(self.tuning.grace_ms) {
            for member in watched {
                if self.contacts.absent_ms(member.id(), self.now.steady_ms) >= self.tuning.grace_ms {
                    self.adopt(Member { down: true, ..(*member).clone() });
                }
            }
        }
        self.review_own_drain();
        self.forget_former_addresses();
    }
}
