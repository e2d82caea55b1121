//! Which laptops may have saved a change with one server alone, in case that server's disk is put back to a recent copy.
//!
//! Such a disk looks just like one that has lost power, so every restart has to count as a loss, but only for those
//! laptops. A laptop is a server's *visitor* from when they link until other machines have all that it brought. The
//! server's neighbours store who its visitors are, and until one has, the laptop saves only with two homes. When they
//! find the server in another life, they have those laptops show their copies as after a loss.
//!
//! While that server is out of reach they ask the same, but wait for nobody. So a laptop that has worked on without it is
//! not awaited when it returns. One that is cut off with it shows nothing, stays on their lists, and so goes on saving with it.
//!
//! A neighbour that was away has an old list. So a server's entry has the last that it stored in each of its latest lives,
//! less the laptops that have shown their copies since.

use std::collections::BTreeMap;

use crate::member::PastVisitors;
use crate::wire::{Message, Stamp, Visitors, Witnessed};
use crate::{Member, MemberState, Node, PeerId};

/// How often the homes are asked whether they have what a laptop left here.
const ROLL_CALL_MS: u64 = 1_000;
/// After so many link timeouts without a link, neither a server nor its visitors rely on what this peer has stored.
const TIMEOUTS: u64 = 3;
/// Of how many lives with visitors an entry tells.
const PAST_LIVES: usize = 8;

struct Visit {
    since: Stamp,
    unlinked: Option<Stamp>,
    witnessed: Option<Witnessed>,
}

#[derive(Default)]
pub(super) struct Visits {
    own: BTreeMap<PeerId, Visit>,
    changed: Stamp,
    next_call_ms: u64,
    /// The number that the visitors of earlier lives were asked to show in this one.
    past_asked: Option<u64>,
    /// The servers whose visitors the stored roster lacks, each with the store that will have them.
    unstored: BTreeMap<PeerId, u64>,
    /// The servers out of reach, each with the number that its visitors were asked to show.
    asked: BTreeMap<PeerId, u64>,
}

impl Node {
    // ---- The visited server's side ----

    /// Call it when a link has been opened.
    pub(crate) fn begin_visit(&mut self, peer: PeerId) {
        if self.links.is_laptop(peer) {
            let (since, witnessed) = (self.stamp(), self.last_witnessed(peer));
            self.knowledge.losses.visits.own.insert(peer, Visit { since, unlinked: None, witnessed });
            self.tell_of_visitors();
        }
    }

    pub(crate) fn review_visits(&mut self) {
        for host in Vec::from_iter(self.roster.visitors.keys().copied()) {
            if self.member(host).is_some_and(|it| it.state != MemberState::Left) {
                // Without a link, it could not say that they have left.
                self.want(host);
                self.ask_visitors_if_absent(host);
            }
        }
        self.review_past_visitors();
        if self.knowledge.losses.visits.own.keys().all(|laptop| self.links.is_laptop(*laptop)) {
            return;
        }
        let (now, mut visits) = (self.stamp(), std::mem::take(&mut self.knowledge.losses.visits.own));
        let count = visits.len();
        visits.retain(|laptop, visit| {
            self.links.is_laptop(*laptop) || !self.is_all_elsewhere(*visit.unlinked.get_or_insert(now))
        });
        let has_ended = visits.len() < count;
        self.knowledge.losses.visits.own = visits;
        if has_ended {
            self.tell_of_visitors();
        } else if self.now.steady_ms >= self.knowledge.losses.visits.next_call_ms && self.has_read_its_disk() {
            self.knowledge.losses.visits.next_call_ms = self.now.steady_ms + ROLL_CALL_MS;
            self.call_roll(now);
        }
    }

    /// Each copy here, as it was at this time, is on the disk of a home on another machine.
    pub(super) fn is_all_elsewhere(&self, after: Stamp) -> bool {
        self.agenda.census.kinds().filter(|(kind, _)| kind.is_created()).all(|(kind, docs)| {
            let homes = kind.homes.iter().filter(|home| self.is_second_machine(**home));
            let receipts = Vec::from_iter(homes.filter_map(|home| self.receipt_since(*home, after)));
            let is_nowhere = |doc| docs.contains(doc) && receipts.iter().all(|lacking| lacking.contains_key(doc));
            receipts.iter().min_by_key(|lacking| lacking.len()).is_some_and(|least| !least.keys().any(is_nowhere))
        })
    }

    fn tell_of_visitors(&mut self) {
        self.knowledge.losses.visits.changed = self.stamp();
        self.roster.own_visitors = Some(self.own_visitors());
        self.gossip.store_in_time();
        self.neighbours().into_iter().for_each(|peer| self.send_visitors(peer));
    }

    fn send_visitors(&mut self, peer: PeerId) {
        if self.is_second_machine(peer) {
            self.links.send(peer, &Message::Visitors(self.own_visitors()));
        }
    }

    fn own_visitors(&self) -> Visitors {
        let Visits { own, changed, .. } = &self.knowledge.losses.visits;
        let laptops = own.keys().copied().collect();
        Visitors { life: self.own_entry().life, stamp: *changed, laptops, is_altered: false }
    }

    /// For the entry of the life that follows the stored one.
    pub(crate) fn past_visitors_after(&mut self, stored: &Member) -> Vec<PastVisitors> {
        let last = self.roster.own_visitors.take();
        let last = last.map(|Visitors { life, stamp, laptops, .. }| PastVisitors { life, stamp, shown: 0, laptops });
        last.into_iter().chain(stored.past_visitors.iter().cloned()).take(PAST_LIVES).collect()
    }

    /// The number is drawn once another machine's roster is here, since an old disk may not know the latest.
    fn review_past_visitors(&mut self) {
        let pasts = &self.own_entry().past_visitors;
        let laptops = Vec::from_iter(pasts.iter().flat_map(|past| past.laptops.iter().copied()));
        if laptops.is_empty() || self.knowledge.losses.is_roster_old {
            return;
        }
        let mut own = self.own_entry().clone();
        if let Some(number) = self.knowledge.losses.visits.past_asked {
            if laptops.iter().all(|laptop| self.has_yet_to_show(*laptop, number)) {
                return;
            }
            for past in &mut own.past_visitors {
                past.shown += past.laptops.extract_if(.., |laptop| !self.has_yet_to_show(*laptop, number)).count();
            }
        } else {
            own = self.doubting(own, self.next_loss());
            add(&mut own.asks, &laptops);
            self.knowledge.losses.visits.past_asked = Some(own.marks.doubted);
        }
        self.adopt(own);
    }

    /// Follows each heartbeat. `before` is what the one before it said.
    pub(crate) fn compare_visitors(&mut self, peer: PeerId, before: Option<Stamp>) {
        self.note_witness(peer);
        let Visits { own, changed, .. } = &self.knowledge.losses.visits;
        let stored = self.links.open.get(&peer).and_then(|link| link.last_beat.stored_visitors);
        if stored == (!own.is_empty()).then_some(*changed) {
            let is_news = |(_, visit): &(&PeerId, &Visit)| before < Some(visit.since);
            for laptop in Vec::from_iter(own.iter().filter(is_news).map(|(laptop, _)| *laptop)) {
                if self.links.is_laptop(laptop) {
                    self.beat(laptop);
                }
            }
        } else if stored.is_some() || self.neighbours().contains(&peer) {
            self.send_visitors(peer);
        }
    }

    /// With the same roster, the witness knows what the visitors have shown, and will ask for more before it strikes one.
    fn note_witness(&mut self, peer: PeerId) {
        let Some(link) = self.links.open.get(&peer).filter(|_| self.is_second_machine(peer)) else { return };
        let Visits { own, changed, .. } = &mut self.knowledge.losses.visits;
        if link.last_beat.stored_visitors == Some(*changed) && link.last_beat.roster == self.roster.digest() {
            for (laptop, visit) in own {
                visit.witnessed = self.roster.get(*laptop).map(|it| Witnessed::of(it));
            }
        }
    }

    pub(crate) fn last_witnessed(&self, laptop: PeerId) -> Option<Witnessed> {
        self.knowledge.losses.visits.own.get(&laptop)?.witnessed
    }

    pub(crate) fn is_visit_stored(&self, laptop: PeerId) -> bool {
        let Some(visit) = self.knowledge.losses.visits.own.get(&laptop) else { return false };
        self.links.open.iter().any(|(peer, link)| {
            let is_since = |stamp| self.clock.has_made(stamp) && stamp > visit.since;
            link.last_beat.stored_visitors.is_some_and(is_since) && self.is_second_machine(*peer)
        })
    }

    // ---- Its neighbours' side ----

    pub(crate) fn on_visitors(&mut self, from: PeerId, visitors: Visitors) {
        self.await_visitors_of_ended_lives();
        let is_present = self.links.is_server(from) && self.member(from).is_some_and(|it| it.life == visitors.life);
        let is_older = |it: &Visitors| it.stamp < visitors.stamp || (it.is_altered && it.stamp == visitors.stamp);
        let is_news = self.roster.visitors.get(&from).map_or(!visitors.laptops.is_empty(), is_older);
        if !is_present || !is_news || self.own_entry().is_laptop() {
            return;
        }
        self.knowledge.losses.visits.asked.remove(&from);
        if visitors.laptops.is_empty() {
            self.roster.visitors.remove(&from);
        } else {
            self.roster.visitors.insert(from, visitors);
            self.knowledge.losses.visits.unstored.insert(from, self.gossip.next_store());
        }
        self.gossip.store_in_time();
        self.follow_roster();
    }

    pub(crate) fn stored_visitors(&self, host: PeerId) -> Option<Stamp> {
        let visitors =
            self.roster.visitors.get(&host).filter(|_| !self.knowledge.losses.visits.unstored.contains_key(&host));
        visitors.map(|visitors| if visitors.is_altered { Stamp::default() } else { visitors.stamp })
    }

    pub(crate) fn acknowledge_visitors(&mut self) {
        let stored = self.knowledge.losses.visits.unstored.extract_if(.., |_, store| *store <= self.gossip.stores);
        for (host, _) in Vec::from_iter(stored.filter(|(host, _)| self.links.is_server(*host))) {
            self.beat(host);
        }
    }

    fn ask_visitors_if_absent(&mut self, host: PeerId) {
        let is_absent = self.contacts.absent_ms(host, self.now.steady_ms) >= TIMEOUTS * self.tuning.link_timeout_ms;
        if is_absent && !self.links.is_server(host) && !self.knowledge.losses.visits.asked.contains_key(&host) {
            let mut own = self.doubting(self.own_entry().clone(), self.next_loss());
            let visitors = self.roster.visitors.get_mut(&host).expect("it has visitors");
            visitors.is_altered = true;
            add(&mut own.asks, &visitors.laptops);
            self.knowledge.losses.visits.asked.insert(host, own.marks.doubted);
            self.adopt(own);
        }
    }

    /// A server that has left has handed on what it had, or is a loss of its own. The list of one that was given up stays
    /// while the order can turn out void.
    pub(crate) fn await_visitors_of_ended_lives(&mut self) {
        self.notice_restarts_in_visits();
        let mut laptops = Vec::new();
        for (host, mut visitors) in std::mem::take(&mut self.roster.visitors) {
            let given_up = self.member(host).filter(|it| it.is_provisionally_given_up()).map(|it| it.marks.lost);
            if let Some(number) = self.knowledge.losses.visits.asked.get(&host).copied().or(given_up) {
                let count = visitors.laptops.len();
                visitors.laptops.retain(|laptop| self.has_yet_to_show(*laptop, number));
                if visitors.laptops.len() < count {
                    visitors.is_altered = true;
                    self.gossip.store_in_time();
                }
            }
            match self.member(host).filter(|_| !visitors.laptops.is_empty()) {
                Some(member) if member.life != visitors.life => {
                    let is_later = |past: &&PastVisitors| past.life == visitors.life && past.stamp >= visitors.stamp;
                    let later = member.past_visitors.iter().find(is_later);
                    visitors.laptops.retain(|laptop| later.is_none_or(|past| past.laptops.contains(laptop)));
                    laptops.extend(visitors.laptops);
                }
                Some(member) if member.state != MemberState::Left || given_up.is_some() => {
                    self.roster.visitors.insert(host, visitors);
                }
                _ => {}
            }
        }
        self.knowledge.losses.visits.asked.retain(|host, _| self.roster.visitors.contains_key(host));
        if !laptops.is_empty() {
            let mut own = self.doubting(self.own_entry().clone(), self.next_loss());
            add(&mut own.awaits, &laptops);
            self.adopt(own);
        }
    }

    /// The others go on waiting for what an entry of this server has said, also if its folder has forgotten that. A laptop
    /// that was off meanwhile can learn of it only from the present entry.
    pub(crate) fn with_doubts_of(&self, theirs: &Member, mut own: Member) -> Member {
        own.marks.lost = own.marks.lost.max(theirs.marks.lost);
        if own.is_laptop() {
            return own;
        }
        let number = theirs.marks.doubted;
        let is_forgotten = |laptop: &PeerId| number > own.marks.doubted || !own.awaits.contains(laptop);
        let unshown = theirs.awaits.iter().copied().filter(|laptop| self.has_yet_to_show(*laptop, number));
        let forgotten = Vec::from_iter(unshown.filter(is_forgotten));
        if !forgotten.is_empty() {
            let number = number.max(own.marks.doubted.saturating_add(1));
            own = self.doubting(own, number);
            add(&mut own.awaits, &forgotten);
        }
        own
    }

    /// The entry with a greater number, which is not for those that have shown the last.
    fn doubting(&self, mut own: Member, number: u64) -> Member {
        let last = std::mem::replace(&mut own.marks.doubted, number);
        own.awaits.retain(|laptop| self.has_yet_to_show(*laptop, last));
        own.asks.retain(|laptop| self.has_yet_to_show(*laptop, last));
        own
    }

    fn has_yet_to_show(&self, laptop: PeerId, number: u64) -> bool {
        self.member(laptop).is_none_or(|it| it.marks.shown < number)
    }
}

fn add(laptops: &mut Vec<PeerId>, more: &[PeerId]) {
    laptops.extend(more);
    laptops.sort_unstable();
    laptops.dedup();
}
