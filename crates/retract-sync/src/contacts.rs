//! Whom to be linked to: dialling, heartbeats, and telling a silent peer from a live one.
//!
//! Nothing here is on the path of a save. A wrong verdict costs a redial, or a request that asks one replica fewer.

use std::collections::{BTreeMap, BTreeSet};

use crate::addresses::{Addresses, Whereabouts, address_mark};
use crate::fitness::Shape;
use crate::ids::{hash_bytes, mix};
use crate::links::Link;
use crate::wire::{Beat, Message};
use crate::{Action, Channel, Credential, MemberState, Node, PeerId, Time};

/// How long a link made for one request stays, and how long a link that nobody wants does.
const ERRAND_MS: u64 = 10_000;
const UNWANTED_MS: u64 = 3_000;
/// Redials back off between these. The greater, with a connect timeout, must fit well inside five seconds.
const FIRST_REDIAL_MS: u64 = 50;
const SLOWEST_REDIAL_MS: u64 = 400;
/// A disk may be from before the other servers joined. They dial within this time.
pub(crate) const DIALLED_MS: u64 = 1_000;
/// A newcomer may be one of thousands that dial one address.
const SLOWEST_JOIN_MS: u64 = 1_000;
/// A newcomer tries one of its seeds at a time, so that they share a crowd. It gives each this long, unless it fails.
const NEXT_SEED_MS: u64 = 3_000;
/// So many links in a row that ended before a frame was understood lead to a peer of another cluster, or a faulty one. That lasts until
/// one of the two is restarted, which then dials by itself.
const MUTE_LINKS: u32 = 5;
const MUTE_REDIAL_MS: u64 = 10_000;
/// In case the driver never reports how a dial ended.
const DIAL_LOST_MS: u64 = 15_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    InTouch,
    /// The first dial has had no result yet.
    Dialling,
    Unreachable,
}

/// A peer that this one wants a link to, and that is not linked and healthy.
struct Absence {
    since_ms: u64,
    /// A dial has failed or the link timed out, so nobody should wait for it.
    failed: bool,
}

#[derive(Default)]
struct Dial {
    began_ms: u64,
    next_ms: u64,
    backoff_ms: u64,
    /// Who answered last time. It may not be who the roster says.
    answered_by: Option<PeerId>,
    mute_links: u32,
}

#[derive(Default)]
pub(crate) struct Contacts {
    /// Addresses to join through, until each has answered or turned up in the roster.
    pub seeds: BTreeSet<String>,
    /// Those of `seeds` that a newcomer has yet to try, and when it takes the next.
    untried: Vec<String>,
    next_seed_ms: u64,
    /// When there last was such a one.
    untried_ms: u64,
    /// See `Ring::adjacent`.
    pub adjacent: Vec<PeerId>,
    pub addresses: Addresses,
    /// Peers wanted for a passing reason, and until when.
    errands: BTreeMap<PeerId, u64>,
    absences: BTreeMap<PeerId, Absence>,
    dials: BTreeMap<String, Dial>,
    /// When a dial last got a step further.
    answered_ms: u64,
    next_beat_ms: u64,
}

impl Contacts {
    /// `salt` differs between peers, and so does the order in which they try the seeds.
    pub fn set_seeds(&mut self, seeds: BTreeSet<String>, salt: u64) {
        self.untried = seeds.iter().cloned().collect();
        self.untried.sort_by_key(|seed| mix(salt ^ hash_bytes(seed.as_bytes())));
        self.seeds = seeds;
    }

    /// An address to join through has not had this long to answer.
    pub fn is_trying_seeds(&self, now_ms: u64, patience_ms: u64) -> bool {
        !self.untried.is_empty() || now_ms - self.untried_ms < patience_ms
    }

    /// When a dial last got a step further, unless all have ended.
    pub fn dial_progress_ms(&self) -> Option<u64> {
        self.dials.values().any(|dial| dial.next_ms == dial.began_ms + DIAL_LOST_MS).then_some(self.answered_ms)
    }

    pub fn who_answered(&self, address: &str) -> Option<PeerId> {
        self.dials.get(address)?.answered_by
    }

    pub fn forget_who_answered(&mut self, address: &str) {
        self.dials.get_mut(address).into_iter().for_each(|dial| dial.answered_by = None);
    }

    pub fn is_dialling(&self) -> bool {
        !self.dials.is_empty()
    }

    pub fn restart_grace(&mut self, peer: PeerId, now_ms: u64) {
        self.absences.entry(peer).and_modify(|absence| absence.since_ms = now_ms);
    }

    pub fn absent_ms(&self, peer: PeerId, now_ms: u64) -> u64 {
        self.absences.get(&peer).map_or(0, |absence| now_ms - absence.since_ms)
    }
}

impl Node {
    /// `dialed` is the address from `Action::Dial`, if this end dialled. A second call for a peer replaces its
    /// link. Call it also if the address led back to this peer, or if you keep an older link and drop this one.
    pub fn handle_link_up(&mut self, now: Time, peer: PeerId, credential: Credential, dialed: Option<&str>) {
        self.enter(now);
        if let Some(address) = dialed {
            self.contacts.seeds.remove(address);
            self.end_dial(address).answered_by = Some(peer);
            self.note_vacated(address, Some(peer));
        }
        if peer == self.me {
            self.contacts.next_seed_ms = 0;
            return;
        }
        if !self.admits(peer, &credential) {
            self.actions.push_back(Action::Close { peer });
            return;
        }
        self.note_relinking(peer);
        self.forget_link(peer);
        if self.holds_back(peer, &credential) {
            return;
        }
        let mut link = Link::new(credential, self.now.steady_ms);
        link.whereabouts = dialed.map_or(Whereabouts::Unsaid, |address| Whereabouts::Dialled(address.to_owned()));
        self.links.open.insert(peer, link);
        self.forget_unsent();
        self.contacts.absences.remove(&peer);
        self.introduce_to(peer);
        self.tell_of_alarms(peer);
        self.begin_visit(peer);
        // In this order, so that it knows how far its clock is off when it hears of a revocation.
        self.ask_the_time(peer);
        self.begin_briefing_with(peer);
        self.note_groups(peer);
        self.beat(peer);
        self.confirm_unsaved_with(peer);
        self.advance_all_requests();
    }

    /// Follows `handle_link_up`, where a link may be long.
    pub fn note_handshake(&mut self, peer: PeerId, took_ms: u64) {
        self.links.open.entry(peer).and_modify(|link| link.delay_ms = took_ms);
    }

    /// The present round trip to the peer. Without a link to it, the shortest to any server: if that is long, this peer
    /// is far from them all, but one far neighbour must not make it slow to give a dead one up.
    pub fn round_trip_ms(&self, peer: PeerId) -> u64 {
        let servers = self.links.open.values().filter(|link| link.is_server() && !link.is_beside);
        let shortest = || servers.map(|link| link.delay_ms).min().unwrap_or(0);
        self.links.open.get(&peer).map_or_else(shortest, |link| link.delay_ms)
    }

    /// Part of a frame has arrived.
    pub fn handle_bytes(&mut self, now: Time, from: PeerId, channel: Channel) {
        self.enter(now);
        self.links.note_arrival(from, channel, None);
    }

    pub fn handle_dial_failed(&mut self, now: Time, address: &str) {
        self.handle_dial_late(now, address);
        self.end_dial(address).answered_by = None;
    }

    /// A dial has had no answer so far. It may yet get one, but nothing should wait for that.
    pub fn handle_dial_late(&mut self, now: Time, address: &str) {
        self.enter(now);
        self.contacts.next_seed_ms = 0;
        for (peer, absence) in &mut self.contacts.absences {
            absence.failed |= self.roster.get(*peer).is_some_and(|member| member.profile.address == address);
        }
        self.note_vacated(address, None);
        self.advance_all_requests();
    }

    /// A dial has had an answer, and needs another round trip.
    pub fn handle_dial_answered(&mut self, now: Time) {
        self.enter(now);
        self.contacts.answered_ms = self.now.steady_ms;
    }

    pub fn handle_link_down(&mut self, now: Time, peer: PeerId) {
        self.enter(now);
        self.note_link_end(peer);
        self.forget_link(peer);
        self.dial_absent();
        self.advance_all_requests();
    }

    /// A laptop's certificate must not let it pass for a server or for someone else's laptop.
    pub fn admits(&self, peer: PeerId, credential: &Credential) -> bool {
        let Credential::Laptop { owner, id, .. } = credential else { return true };
        !self.is_revoked(id)
            && !self.register().user(owner).is_some_and(crate::User::is_disabled)
            && self.may_claim(peer, owner)
    }

    pub(crate) fn close_link(&mut self, peer: PeerId) {
        self.forget_link(peer);
        self.contacts.absences.entry(peer).or_insert(Absence { since_ms: self.now.steady_ms, failed: true });
        self.actions.push_back(Action::Close { peer });
    }

    /// Also those that are held back.
    pub(crate) fn close_all_links(&mut self) {
        let held = self.gossip.revocations.take_held_links();
        for peer in Vec::from_iter(self.links.open.keys().copied().chain(held)) {
            self.close_link(peer);
        }
    }

    /// The link was dropped by its far end, or for a frame that made no sense.
    pub(crate) fn note_link_end(&mut self, peer: PeerId) {
        let Some(link) = self.links.open.get(&peer) else { return };
        for (address, dial) in self.contacts.dials.iter_mut().filter(|(_, dial)| dial.answered_by == Some(peer)) {
            dial.mute_links = if link.expected == 0 { dial.mute_links + 1 } else { 0 };
            if dial.mute_links >= MUTE_LINKS {
                dial.next_ms = self.now.steady_ms + MUTE_REDIAL_MS;
            }
            if self.roster.get(peer).is_none() {
                // It never said who it is, so only its address leads back to it.
                self.contacts.seeds.insert(address.clone());
            }
        }
    }

    fn forget_link(&mut self, peer: PeerId) {
        if self.links.remove(peer).is_some() {
            self.clocks.forget(peer);
            self.end_exchanges_with(peer);
        }
    }

    fn end_dial(&mut self, address: &str) -> &mut Dial {
        let jitter = self.random();
        let slowest_ms = if self.gossip.joined { SLOWEST_REDIAL_MS } else { SLOWEST_JOIN_MS };
        let dial = self.contacts.dials.entry(address.to_owned()).or_default();
        dial.backoff_ms = (dial.backoff_ms * 2).clamp(FIRST_REDIAL_MS, slowest_ms);
        // A dial that met silence has waited already, and a partition's end must be noticed at once.
        let from_ms = if self.gossip.joined { dial.began_ms } else { self.now.steady_ms };
        dial.next_ms = self.now.steady_ms.max(from_ms + dial.backoff_ms / 2 + jitter % (dial.backoff_ms / 2));
        dial
    }

    /// Keeps a link to the peer for a while, and dials it now if there is none.
    pub(crate) fn want(&mut self, peer: PeerId) {
        if peer != self.me {
            self.contacts.errands.insert(peer, self.now.steady_ms + ERRAND_MS);
            match self.links.open.get_mut(&peer) {
                // Closed as unwanted before the next heartbeat, it would pass for a link that has failed.
                Some(link) => link.wanted_ms = self.now.steady_ms,
                None => self.dial_member(peer),
            }
        }
    }

    /// Whether a server is still a member and out of reach, or a laptop still awaited. A server is dialled meanwhile.
    pub fn is_still_away(&mut self, now: Time, peer: PeerId) -> bool {
        self.enter(now);
        match self.member(peer).filter(|it| it.state != MemberState::Left && peer != self.me) {
            None => false,
            Some(member) if member.is_laptop() => self.is_awaited(peer),
            Some(_) => {
                self.want(peer);
                !self.is_healthy(peer)
            }
        }
    }

    pub(crate) fn reach(&self, peer: PeerId) -> Reach {
        let (now_ms, patience_ms) = (self.now.steady_ms, self.tuning.patience_ms);
        match (self.links.open.get(&peer), self.contacts.absences.get(&peer)) {
            (Some(link), _) if link.since(link.heard_ms, now_ms) < patience_ms => Reach::InTouch,
            (None, Some(absence)) if !absence.failed && now_ms - absence.since_ms < patience_ms => Reach::Dialling,
            _ => Reach::Unreachable,
        }
    }

    /// In touch, and able to store.
    pub(crate) fn is_healthy(&self, peer: PeerId) -> bool {
        if peer == self.me {
            return self.disk.failure.is_none();
        }
        self.reach(peer) == Reach::InTouch && !self.links.open[&peer].last_beat.disk_failed
    }

    /// The peers that this one watches for good: those it shares documents with, those beside it on the ring, and all the
    /// servers of a small cluster.
    pub(crate) fn neighbours(&self) -> BTreeSet<PeerId> {
        let all = self.ring.servers().map(|(peer, _)| peer).take_while(|_| self.ring.is_small());
        self.digests
            .peers()
            .chain(self.contacts.adjacent.iter().copied())
            .chain(all.filter(|it| *it != self.me))
            .collect()
    }

    fn is_wanted(&self, peer: PeerId) -> bool {
        self.digests.shares_with(peer)
            || self.contacts.adjacent.contains(&peer)
            || (self.ring.is_small() && self.ring.servers().any(|(server, _)| server == peer))
            || self.contacts.errands.contains_key(&peer)
            || !self.gossip.joined
    }

    pub(crate) fn tick_links(&mut self) {
        let now_ms = self.now.steady_ms;
        self.contacts.errands.retain(|_, until_ms| *until_ms > now_ms);
        let beat_due = now_ms >= self.contacts.next_beat_ms;
        if beat_due {
            self.contacts.next_beat_ms = now_ms + self.tuning.heartbeat_ms;
        }
        for peer in self.links.open.keys().copied().collect::<Vec<_>>() {
            let link = &self.links.open[&peer];
            if link.since(link.heard_ms, now_ms) >= self.tuning.link_timeout_ms {
                self.close_link(peer);
            } else if link.since(link.wanted_ms, now_ms) >= UNWANTED_MS {
                self.close_link(peer);
                // Nothing has failed, so whoever wants the peer next waits for a dial.
                self.contacts.absences.remove(&peer);
            } else if beat_due {
                self.ask_the_time(peer);
                self.beat(peer);
            }
        }
        self.dial_absent();
    }

    pub(crate) fn next_beat_ms(&self) -> u64 {
        self.contacts.next_beat_ms
    }

    pub(crate) fn beat_soon(&mut self) {
        self.contacts.next_beat_ms = self.contacts.next_beat_ms.min(self.now.steady_ms + 100);
    }

    pub(crate) fn beat(&mut self, peer: PeerId) {
        self.announce_changes();
        let beat = Beat {
            vouch: self.vouch(),
            has_extras: self.digests.has_extras_for(peer),
            is_behind: self.is_behind(peer),
            has_stored_receiver: self.has_stored_entry(peer),
            stored_visitors: self.stored_visitors(peer),
            is_visit_stored: self.is_visit_stored(peer),
            witnessed: self.last_witnessed(peer),
            sent_ms: self.elapsed_ms(),
            echo_ms: self.links.open.get(&peer).and_then(|link| link.comparison.echo_ms(self.now.steady_ms)),
            roster: self.roster.digest() ^ self.digest_offset(peer),
            docs: self.digests.total(peer),
            wanted: self.is_wanted(peer),
            disk_failed: self.disk.failure.is_some(),
            is_undamaged: self.is_undamaged(),
            address: address_mark(&self.profile().address),
        };
        if let Some(link) = self.links.open.get_mut(&peer).filter(|_| beat.wanted) {
            link.wanted_ms = self.now.steady_ms;
        }
        self.tell_unmet(peer);
        self.links.send(peer, &Message::Beat(beat));
        self.tell_shape(peer);
    }

    pub(crate) fn on_beat(&mut self, from: PeerId, beat: Beat) {
        let Some(link) = self.links.open.get_mut(&from) else { return };
        let previous = std::mem::replace(&mut link.last_beat, beat);
        link.shape = Shape::WELL;
        link.unmet = std::mem::take(&mut link.next_unmet);
        if beat.wanted {
            link.wanted_ms = self.now.steady_ms;
        }
        if !beat.disk_failed {
            self.contacts.absences.remove(&from);
        }
        if beat.has_stored_receiver && !self.is_known(self.me) {
            self.follow_roster();
        }
        self.check_whereabouts(from, beat.address);
        self.compare_visitors(from, previous.stored_visitors);
        self.compare_rosters(from, beat.roster);
        if !self.may_be_twin(from) {
            self.compare_digests(from, previous, beat);
        }
    }

    pub(crate) fn dial_absent(&mut self) {
        let mut wanted = self.neighbours();
        wanted.extend(self.contacts.errands.keys());
        self.contacts.absences.retain(|peer, _| wanted.contains(peer));
        for peer in wanted {
            match self.links.open.get(&peer) {
                None => self.dial_member(peer),
                Some(link) if link.last_beat.disk_failed => self.note_absent(peer),
                Some(_) => {}
            }
        }
        self.dial_seeds();
        self.dial_old_addresses();
        // A dial that nobody has repeated is over, and the next starts without back-off.
        let now_ms = self.now.steady_ms;
        self.contacts.dials.retain(|_, dial| now_ms < dial.next_ms + SLOWEST_JOIN_MS);
    }

    fn dial_seeds(&mut self) {
        let contacts = &mut self.contacts;
        if !contacts.untried.is_empty() {
            contacts.untried_ms = self.now.steady_ms;
        }
        if self.gossip.joined {
            contacts.untried.clear();
        } else if self.now.steady_ms >= contacts.next_seed_ms {
            contacts.next_seed_ms = self.now.steady_ms + NEXT_SEED_MS;
            contacts.untried.pop();
        }
        let tried = contacts.seeds.iter().filter(|seed| !contacts.untried.contains(seed));
        for seed in tried.cloned().collect::<Vec<_>>() {
            self.dial(seed);
        }
    }

    fn note_absent(&mut self, peer: PeerId) {
        self.contacts.absences.entry(peer).or_insert(Absence { since_ms: self.now.steady_ms, failed: false });
    }

    fn dial_member(&mut self, peer: PeerId) {
        let dialable = self.roster.get(peer).filter(|member| !member.is_laptop() && member.state != MemberState::Left);
        if let Some(address) = dialable.map(|member| member.profile.address.clone()) {
            self.note_absent(peer);
            self.dial(address);
        }
    }

    pub(crate) fn dial(&mut self, address: String) {
        // The level never falls, and thousands of laptops may be outdated at once.
        if self.outdated_by().is_some() {
            return;
        }
        let now_ms = self.now.steady_ms;
        let dial = self.contacts.dials.entry(address.clone()).or_default();
        if dial.answered_by.is_some_and(|other| other == self.me || self.links.open.contains_key(&other)) {
            // Another peer has taken over the address. Dialling again would only replace the link to that one.
            dial.next_ms = now_ms;
        } else if now_ms >= dial.next_ms {
            (dial.began_ms, dial.next_ms) = (now_ms, now_ms + DIAL_LOST_MS);
            self.actions.push_back(Action::Dial { address });
        }
    }
}
