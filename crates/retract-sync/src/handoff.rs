//! Giving up a copy. A guest offers its version to every home, and drops its copy only when each has said, since
//! the copy and its placement last changed, that it is a home on the same ring and has that version on disk.
//! A server first has its store keep the copy for backups.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use retract_store::Request;

use crate::knowledge::Condition;
use crate::placement::{Epoch, Peers};
use crate::replica::{Context, DiskState, HOLD_MS, Replica};
use crate::roster::Roster;
use crate::wire::Stamp;
use crate::{Action, DocId, Node, PeerId, Time};

/// An offer that is not met by then makes room for another, and comes round again.
const OFFER_MS: u64 = 1_000;

/// Most offers need no pull, and the homes limit those that do.
const OFFERS_PER_PULL: usize = 4;

/// For how many whole days backups hold a copy that was handed on. A set of backups must take no longer.
const KEPT_DAYS: u64 = 7;
const DAY_MS: u64 = 86_400_000;
const EXPIRE_EVERY_MS: u64 = 3_600_000;

/// Copies share a file until they weigh so much.
const KEPT_TOGETHER_BYTES: usize = 4 << 20;

/// A copy that the store has been asked to keep.
struct Kept {
    /// The replica's at that time.
    altered: Stamp,
    /// The last home's answer, which is taken up again when the store is done.
    waiting: Option<(PeerId, Stamp, Epoch)>,
}

pub(crate) struct Offer {
    stamp: Stamp,
    confirmed: Peers,
}

#[derive(Default)]
pub(crate) struct Handoffs {
    /// Every guest is in `queue` or in `offers`, and in `known`.
    known: BTreeSet<DocId>,
    queue: VecDeque<DocId>,
    /// When each was made.
    offers: BTreeMap<DocId, u64>,
    /// How many dates of revocations each copy has been held against.
    pub judged: BTreeMap<DocId, usize>,
    /// The copies that wait only for that.
    pub to_judge: BTreeSet<DocId>,
    kept: BTreeMap<DocId, Kept>,
    /// How many of those the store has yet to write.
    keeping: usize,
    /// Those that wait for it to finish the file before.
    to_keep: VecDeque<DocId>,
    expired_ms: u64,
    /// An earlier reading of both clocks, if it is not that of the start.
    landmark: Option<Time>,
}

impl Handoffs {
    pub fn enqueue(&mut self, doc: DocId) {
        if self.known.insert(doc) {
            self.queue.push_back(doc);
        }
    }
}

impl Node {
    pub(crate) fn review_handoffs(&mut self) {
        let (now_ms, offer_ms) = (self.now.steady_ms, OFFER_MS + 2 * self.slowest_round_trip_ms());
        let expired = self.agenda.handoffs.offers.extract_if(.., |_, since_ms| now_ms - *since_ms >= offer_ms);
        for (doc, _) in expired.collect::<Vec<_>>() {
            self.with(doc, |replica, _| *replica.offer() = None);
            self.agenda.handoffs.queue.push_back(doc);
        }
        self.make_offers(self.agenda.handoffs.queue.len());
        if now_ms - self.agenda.handoffs.expired_ms.max(self.started_ms) >= EXPIRE_EVERY_MS {
            self.agenda.handoffs.expired_ms = now_ms;
            let before_day = self.possible_days()[0].saturating_sub(KEPT_DAYS);
            self.actions.push_back(Action::Disk(Request::Expire { before_day }));
            if now_ms - self.agenda.handoffs.landmark.unwrap_or(self.clocks.started).steady_ms >= KEPT_DAYS * DAY_MS {
                self.agenda.handoffs.landmark = Some(self.now);
            }
        }
    }

    /// Today by the wall clock, by the cluster's time, and by how long the process has run. The earliest comes first. A copy
    /// is dated by the latest and expires by the earliest, so a clock that is wrong for a while only keeps it longer.
    fn possible_days(&self) -> [u64; 3] {
        let (Time { steady_ms, unix_ms }, then) =
            (self.now, self.agenda.handoffs.landmark.unwrap_or(self.clocks.started));
        let counted_ms = then.unix_ms + (steady_ms - then.steady_ms);
        let mut days = [unix_ms, self.clocks.time_at(steady_ms).unwrap_or(unix_ms), counted_ms].map(|ms| ms / DAY_MS);
        days.sort_unstable();
        days
    }

    /// For when a copy has become a guest's, or has gone. With more than one each time, the offers under way regain their limit.
    pub(crate) fn offer_next(&mut self) {
        self.make_offers(2);
    }

    /// Looks at up to `limit` guests, and offers those that are ready while there is room.
    fn make_offers(&mut self, limit: usize) {
        for _ in 0..limit {
            let keeping = if self.disk.failure.is_none() { self.agenda.handoffs.keeping } else { 0 };
            if self.agenda.handoffs.offers.len().max(keeping) >= OFFERS_PER_PULL * self.tuning.background_pulls
                || !self.gossip.joined
            {
                return;
            }
            let Some(doc) = self.agenda.handoffs.queue.pop_front() else { return };
            match self.docs.get(&doc).filter(|entry| self.is_handing_on(entry)) {
                None => _ = self.agenda.handoffs.known.remove(&doc),
                Some(entry) if entry.can_be_handed_on(&self.disk) => {
                    self.agenda.handoffs.offers.insert(doc, self.now.steady_ms);
                    self.with(doc, Replica::make_offer);
                }
                Some(_) => self.agenda.handoffs.queue.push_back(doc),
            }
        }
    }

    /// A peer that takes itself for a home has on disk all that this one held at `stamp`.
    pub(crate) fn on_handed_over(&mut self, from: PeerId, doc: DocId, stamp: Stamp, epoch: Epoch) {
        // On a later ring, it may have told the homes there that it has nothing more for them.
        if epoch == self.ring.epoch()
            && self.docs.get(&doc).is_some_and(|replica| self.is_handing_on(replica))
            && self.with(doc, |it, cx| it.on_offer_taken(cx, from, stamp)) == Some(true)
            && self.keep_for_backups(doc, (from, stamp, epoch))
        {
            self.surveys.answering.remember_handed_on(self.now.steady_ms, doc, self.docs[&doc].summary.clone());
            self.agenda.handoffs.offers.remove(&doc);
            self.agenda.handoffs.known.remove(&doc);
            self.agenda.handoffs.kept.remove(&doc);
            self.agenda.handoffs.judged.remove(&doc);
            self.counters.handoffs += 1;
            self.end_tenure(doc);
            self.drop_copy(doc);
            self.offer_next();
        }
    }

    /// Says whether the copy can go now. A disk that does not work holds up no drain.
    fn keep_for_backups(&mut self, doc: DocId, answer: (PeerId, Stamp, Epoch)) -> bool {
        let Replica { has_stayed, altered, .. } = self.docs[&doc];
        if !has_stayed || self.own_entry().is_laptop() {
            return true;
        }
        let handoffs = &mut self.agenda.handoffs;
        match handoffs.kept.get_mut(&doc) {
            Some(Kept { waiting: Some(waiting), .. }) => *waiting = answer,
            Some(kept) if kept.altered == altered => return true,
            _ => {
                handoffs.kept.insert(doc, Kept { altered, waiting: Some(answer) });
                handoffs.keeping += 1;
                handoffs.to_keep.push_back(doc);
                self.keep_some();
            }
        }
        self.disk.failure.is_some()
    }

    /// One file at a time, so a slow disk makes the files larger, and holds up the loads that share its thread only briefly.
    fn keep_some(&mut self) {
        if self.agenda.handoffs.keeping > self.agenda.handoffs.to_keep.len() {
            return;
        }
        let (mut docs, mut bytes) = (Vec::new(), 0);
        while let Some(doc) = self.agenda.handoffs.to_keep.pop_front_if(|_| bytes < KEPT_TOGETHER_BYTES) {
            docs.push(doc.0);
            self.with(doc, |replica, cx| {
                bytes += replica.weight(cx);
                replica.store_summary_if_due(cx);
            });
        }
        if !docs.is_empty() {
            let (id, day) = (self.new_doc_id().0, self.possible_days()[2]);
            self.actions.push_back(Action::Disk(Request::Keep { docs, id, day }));
        }
    }

    pub(crate) fn on_kept(&mut self, docs: impl Iterator<Item = DocId>) {
        for doc in docs {
            let handoffs = &mut self.agenda.handoffs;
            handoffs.keeping -= 1;
            if let Some((from, stamp, epoch)) = handoffs.kept.get_mut(&doc).and_then(|kept| kept.waiting.take()) {
                self.on_handed_over(from, doc, stamp, epoch);
            }
        }
        self.keep_some();
    }
}

impl Replica {
    /// On a broken disk, a copy that is arriving never gets whole. Its summary says all that it has.
    fn can_be_handed_on(&self, disk: &DiskState) -> bool {
        let is_arriving = self.state.condition() == Condition::Arriving && self.is_created() && !self.summary_is_old;
        self.is_sound() || (disk.is_broken && is_arriving)
    }

    fn make_offer(&mut self, cx: &mut Context) {
        *self.offer() = Some(Offer { stamp: cx.clock.stamp(), confirmed: Peers::new() });
        for home in Peers::from_slice(self.homes()) {
            self.ask_to_confirm(cx, Some(home));
        }
    }

    /// Says whether the copy is to be dropped.
    fn on_offer_taken(&mut self, cx: &mut Context, from: PeerId, stamp: Stamp) -> bool {
        let (altered, homes) = (self.altered, Peers::from_slice(self.homes()));
        let Some(offer) = self.offer() else { return false };
        if stamp < offer.stamp || altered > offer.stamp || !cx.links.is_server(from) {
            return false;
        }
        offer.confirmed.push(from);
        homes.iter().all(|home| offer.confirmed.contains(home)) && self.may_drop(cx)
    }

    /// What was saved on two machines must stay on two.
    pub fn has_enough_homes(&self, roster: &Roster, me: PeerId) -> bool {
        let machine = |peer: PeerId| roster.get(peer).map(|member| &member.profile.machine);
        self.homes().len() >= 2 || self.homes().iter().any(|home| machine(*home) == machine(me))
    }

    fn may_drop(&mut self, cx: &mut Context) -> bool {
        let in_use = self.loaded().is_some_and(|loaded| {
            let used = loaded.used_ms.is_some_and(|used_ms| cx.now.steady_ms - used_ms < HOLD_MS);
            used || !loaded.waiters.is_empty()
        });
        // A broken disk will log no change. The homes have them.
        let is_saving = if cx.disk.is_broken { self.save_waits() > 0 } else { self.is_saving() };
        // A damaged copy may be the only one of the changes that wait for a lost one. A sound copy's alarm is in its changes.
        let is_needed =
            in_use || self.is_watched() || is_saving || self.is_loading() || cx.knowledge.damage.contains_key(&cx.doc);
        // A merge may be on the disk already, with changes that were in no offer.
        let is_needed = is_needed || self.is_receiving();
        let is_needed = is_needed || (!cx.disk.is_broken && cx.agenda.agreements.has_plan_in(cx.doc));
        let may_go = self.can_be_handed_on(cx.disk) && self.has_enough_homes(cx.roster, cx.me) && !is_needed;
        may_go && self.is_judged(cx)
    }

    /// Only this copy knows what it held at each revocation. Has it looked at, if it is not.
    fn is_judged(&self, cx: &mut Context) -> bool {
        let is_exempt = cx.is_on_laptop() || cx.disk.failure.is_some() || self.summary.is_record();
        let is_judged = is_exempt || cx.agenda.handoffs.judged.get(&cx.doc).copied().unwrap_or(0) == cx.endings.len();
        cx.agenda.handoffs.to_judge.extend((!is_judged).then_some(cx.doc));
        if !is_judged && self.loaded().is_none() && cx.agenda.seating.to_load.insert(cx.doc) {
            cx.agenda.residency.to_examine.push_back(cx.doc);
        }
        is_judged
    }
}
