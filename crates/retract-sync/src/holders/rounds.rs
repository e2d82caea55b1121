//! Whom each chore waits for, and whose turn it is. A chore loads its document only when nothing else holds it up, so
//! thousands of them can wait for a dead machine at no cost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use super::chores::Chore;
use super::{Rest, Stage, Tenure};
use crate::catalog::CopyRole;
use crate::catch_up::CatchUp;
use crate::contacts::Reach;
use crate::pause::Pause;
use crate::placement::{Epoch, Peers};
use crate::replica::{HOLD_MS, Replica};
use crate::wire::Stamp;
use crate::{DocId, Node, PeerId};

/// How many fresh chores are looked at in one tick, and how many others.
const CHORES_PER_TICK: usize = 128;
/// A holder that has not confirmed by then is asked again.
const REPEAT_MS: u64 = 300;
const WITNESSES: usize = 2;

/// The holders that have stored all that this peer held when a chore began.
struct Round {
    chore: Chore,
    epoch: Epoch,
    began: Stamp,
    began_ms: u64,
    repeat: Pause,
    confirmed: Peers,
    /// The list when it began.
    listed: Vec<Tenure>,
    /// Those of `confirmed` that had no plan open, and when the last said so.
    at_rest: (Peers, Stamp),
}

#[derive(Default)]
pub(crate) struct Seating {
    /// Every document with a chore.
    waiting: BTreeSet<DocId>,
    last: Option<DocId>,
    /// Those that have news, and need not wait their turn behind all that are held up.
    fresh: BTreeSet<DocId>,
    /// Those to look at before the next action is handed out.
    woken: BTreeSet<DocId>,
    rounds: BTreeMap<DocId, Round>,
    /// Those that are in the queue of loads for a chore.
    pub to_load: BTreeSet<DocId>,
    /// The last tick got something done, so the next should not be long.
    is_moving: bool,
    /// One roll call serves every document that waits for a second machine.
    next_call: Pause,
}

impl Seating {
    pub fn enqueue(&mut self, doc: DocId, at_once: bool) {
        self.waiting.insert(doc);
        if at_once { &mut self.woken } else { &mut self.fresh }.insert(doc);
    }

    pub fn wake(&mut self, doc: DocId) {
        self.woken.extend(self.waiting.contains(&doc).then_some(doc));
    }

    pub fn is_busy(&self) -> bool {
        self.is_moving || !self.fresh.is_empty()
    }
}

impl Node {
    pub(crate) fn review_lists(&mut self) {
        let seating = &mut self.agenda.seating;
        let after = seating.waiting.range((seating.last.map_or(Unbounded, Excluded), Unbounded));
        let turn = Vec::from_iter(after.chain(&seating.waiting).take(CHORES_PER_TICK.min(seating.waiting.len())));
        seating.last = turn.last().map(|doc| **doc);
        seating.woken.extend(turn);
        seating.woken.extend(std::iter::from_fn(|| seating.fresh.pop_first()).take(CHORES_PER_TICK));
        seating.is_moving = false;
        self.do_woken_chores();
        self.store_departures();
    }

    pub(crate) fn do_woken_chores(&mut self) {
        while let Some(doc) = self.agenda.seating.woken.pop_first() {
            match self.with(doc, |replica, cx| replica.chore(cx)).flatten() {
                Some(chore) => _ = self.do_chore(doc, chore),
                None => {
                    let seating = &mut self.agenda.seating;
                    seating.waiting.remove(&doc);
                    seating.rounds.remove(&doc);
                }
            }
        }
    }

    /// `None` if it has to wait.
    fn do_chore(&mut self, doc: DocId, chore: Chore) -> Option<()> {
        if self.disk.failure.is_some() && self.docs[&doc].role == CopyRole::Leaving {
            self.agenda.handoffs.enqueue(doc);
        }
        let knows_cluster = self.has_found_its_cluster() && self.is_known(self.me) && !self.gossip.is_ring_stale();
        (knows_cluster && self.check_writable().is_ok()).then_some(())?;
        (chore == Chore::Found || self.docs[&doc].is_sound()).then_some(())?;
        match chore {
            Chore::Found => {
                let replica = &self.docs[&doc];
                // Those that are listed unheard have to fetch the document, which only a save is worth.
                let is_urgent = replica.is_saving() || replica.loaded().is_some_and(|it| it.used_ms.is_some());
                let unheard = self.hear_everyone(doc, is_urgent)?;
                // Those that it seats vouch for each other.
                (self.catch_up(doc, 0) == CatchUp::CaughtUp).then_some(())?;
                (self.with(doc, |replica, cx| replica.chore(cx))? == Some(chore)).then_some(())?;
                self.with(doc, |replica, cx| replica.found_list(cx, &unheard));
            }
            Chore::Enter => {
                self.load_for_chore(doc)?;
                self.with(doc, Replica::enter_list);
            }
            Chore::Seat => {
                self.gather_witnesses(doc)?;
                let anchors = self.gather_anchors(doc)?;
                self.with(doc, |replica, cx| replica.take_seat(cx, &anchors));
            }
            Chore::Leave => {
                let is_at_rest = self.with(doc, |replica, cx| replica.state_of_rest(cx) == Rest::Complete)?;
                let (replica, roster, now_ms) = (&self.docs[&doc], &self.roster, self.now.steady_ms);
                let homes = Peers::from_slice(replica.homes());
                let may_go = is_at_rest && replica.has_enough_homes(roster, self.me);
                (may_go && homes.iter().all(|home| replica.seats(roster, *home))).then_some(())?;
                // A drain can be called off, and a holder that has left needs two others to seat it again.
                let is_in_use =
                    replica.loaded().and_then(|it| it.used_ms).is_some_and(|at_ms| now_ms - at_ms < HOLD_MS);
                (!is_in_use || self.round(doc, chore).began_ms + HOLD_MS <= now_ms).then_some(())?;
                // Each of them is a home of this ring, and leaves only under a later one. So somebody stays.
                self.hear_all_confirm(doc, chore, &homes)?;
                self.with(doc, Replica::stop_confirming);
            }
            Chore::Depart => {
                self.knowledge.departures.is_stored(doc).then_some(())?;
                self.load_for_chore(doc)?;
                self.with(doc, Replica::depart);
                self.offer_next();
            }
            Chore::NoteLost(lost) => {
                (self.member(lost.peer).is_some() || self.shares_its_ring_with_all_neighbours()).then_some(())?;
                self.load_for_chore(doc)?;
                self.with(doc, |replica, cx| replica.note_lost(cx, lost));
            }
            Chore::Strike(lost) => self.strike(doc, lost)?,
        }
        self.agenda.seating.rounds.remove(&doc);
        self.agenda.seating.is_moving = true;
        Some(())
    }

    fn load_for_chore(&mut self, doc: DocId) -> Option<()> {
        if self.loaded(doc).is_none() && !self.docs[&doc].is_loading() && self.agenda.seating.to_load.insert(doc) {
            self.agenda.seating.is_moving = true;
            self.agenda.residency.to_examine.push_back(doc);
            self.examine_some();
        }
        self.loaded(doc).map(drop)
    }

    fn other_seated(&self, doc: DocId) -> Peers {
        self.docs[&doc].seated(&self.roster).filter(|peer| *peer != self.me).collect()
    }

    /// Two machines must have this peer's `in`, so that it is found after one has lost its disk. Its own counts if readers
    /// ask it anyway, for an earlier disk. Where all holders but one are down, another new home can be the second.
    fn gather_witnesses(&mut self, doc: DocId) -> Option<()> {
        let (down, up): (Peers, Peers) = self.other_seated(doc).into_iter().partition(|peer| self.is_down(*peer));
        let is_own_seat = |it: &Tenure| it.peer == self.me && it.stage == Stage::Seated;
        let own = usize::from(self.docs[&doc].tenures(&self.roster).any(is_own_seat));
        let confirmed = self.canvass(doc, Chore::Seat, &up);
        let witnesses = self.count_machines(&confirmed);
        (own + witnesses >= (own + self.count_machines(&up)).clamp(1, WITNESSES)).then_some(())?;
        let began = self.round(doc, Chore::Seat).began;
        (witnesses >= WITNESSES || own > 0 || down.is_empty() || self.is_on_another_home(doc, &confirmed, began))
            .then_some(())?;
        self.load_for_chore(doc)?;
        // Two seated copies vouch for each other, so this one must not be made from an old disk's alone.
        let silent = Vec::from_iter(down.iter().chain(&up).copied().filter(|peer| !confirmed.contains(peer)));
        let is_sure = (witnesses >= WITNESSES || (down.is_empty() && own == 0)) && !self.has_lost_a_copy(doc, &silent);
        (is_sure || self.catch_up(doc, began) == CatchUp::CaughtUp).then_some(())
    }

    /// Whether a home on none of the witnesses' machines has stored all that this peer held when the round `began`. It is not
    /// seated, but it tells a reader of its copy as every server does. If not, the homes are asked.
    fn is_on_another_home(&mut self, doc: DocId, witnesses: &[PeerId], began: Stamp) -> bool {
        let machines = self.count_machines(witnesses);
        let has_it = |&home: &PeerId| {
            self.is_second_machine(home)
                && self.count_machines(&[witnesses, &[home]].concat()) > machines
                && self.receipt_since(home, began).is_some_and(|lacking| !lacking.contains_key(&doc))
        };
        if self.docs[&doc].homes().iter().any(has_it) {
            return true;
        }
        if self.is_over(self.agenda.seating.next_call) {
            self.agenda.seating.next_call = Pause::new(self.now.steady_ms, REPEAT_MS, 1);
            let now = self.stamp();
            self.call_roll(now);
        }
        false
    }

    /// No lost holder is struck while another is down, so keys could not be agreed after one more loss. A holder that is seated
    /// meanwhile shows that those two have chosen nothing by themselves, if a quorum has no plan open.
    fn gather_anchors(&mut self, doc: DocId) -> Option<Vec<Tenure>> {
        let (at_rest, since) = self.round(doc, Chore::Seat).at_rest.clone();
        let is_any_down = self.other_seated(doc).iter().any(|peer| self.is_down(*peer));
        if !is_any_down || !self.is_quorum(doc, |peer| *peer == self.me || at_rest.contains(peer)) {
            return Some(Vec::new());
        }
        let poll = self.poll_peers(doc, &at_rest, since);
        let listed = poll.unreachable.is_empty().then(|| self.round(doc, Chore::Seat).listed.clone());
        (!poll.waiting).then(|| listed.unwrap_or_default())
    }

    fn strike(&mut self, doc: DocId, lost: Tenure) -> Option<()> {
        let seated = self.other_seated(doc);
        self.with(doc, |replica, cx| replica.state_of_rest(cx) == Rest::Complete)?.then_some(())?;
        self.hear_all_confirm(doc, Chore::Strike(lost), &seated)?;
        let unheard = self.hear_everyone(doc, false)?;
        // `gone` builds on all that they had written by then.
        let began = self.round(doc, Chore::Strike(lost)).began;
        let poll = self.poll_peers(doc, &seated, began);
        (!poll.waiting && poll.unreachable.is_empty()).then_some(())?;
        self.with(doc, |replica, cx| replica.strike(cx, lost, &unheard))
    }

    /// Loads the document and gets all that its possible holders have. Gives those that are marked down, or if it `is_urgent`,
    /// all that are out of reach.
    fn hear_everyone(&mut self, doc: DocId, is_urgent: bool) -> Option<Vec<PeerId>> {
        let mut unheard = self.possible_holders(doc);
        unheard.retain(|peer| !self.has_all_of(doc, *peer));
        let mut awaited = unheard.clone();
        awaited.retain(|peer| !is_urgent && !self.is_down(*peer));
        awaited.iter().for_each(|peer| self.want(*peer));
        awaited.iter().all(|peer| self.reach(*peer) == Reach::InTouch).then_some(())?;
        self.load_for_chore(doc)?;
        let poll = self.poll_peers(doc, &unheard, self.doubted_until(doc, None));
        (!poll.waiting && poll.unreachable.iter().all(|peer| !awaited.contains(peer))).then_some(poll.unreachable)
    }

    fn hear_all_confirm(&mut self, doc: DocId, chore: Chore, holders: &[PeerId]) -> Option<()> {
        holders.iter().all(|peer| self.is_healthy(*peer)).then_some(())?;
        (self.canvass(doc, chore, holders).len() == holders.len()).then_some(())
    }

    /// It begins anew with each chore and each ring.
    fn round(&mut self, doc: DocId, chore: Chore) -> &mut Round {
        let listed = self.tenures(doc);
        let (epoch, began_ms, rounds) = (self.ring.epoch(), self.now.steady_ms, &mut self.agenda.seating.rounds);
        let known = rounds.remove(&doc).filter(|it| (it.chore, it.epoch) == (chore, epoch));
        let new = || Round {
            chore,
            epoch,
            began: self.clock.stamp(),
            began_ms,
            repeat: Pause::default(),
            confirmed: Peers::new(),
            listed,
            at_rest: Default::default(),
        };
        rounds.entry(doc).or_insert(known.unwrap_or_else(new))
    }

    /// Those of `holders` that have confirmed since the chore began. The others are asked.
    fn canvass(&mut self, doc: DocId, chore: Chore, holders: &[PeerId]) -> Peers {
        let (now_ms, round_trip_ms) = (self.now.steady_ms, self.slowest_round_trip_ms());
        let round = self.round(doc, chore);
        let (confirmed, silent): (Peers, Peers) = holders.iter().copied().partition(|it| round.confirmed.contains(it));
        if now_ms >= round.repeat.end_ms(round_trip_ms) {
            round.repeat = Pause::new(now_ms, REPEAT_MS, 1);
            for peer in silent {
                self.with(doc, |replica, cx| replica.ask_to_confirm(cx, Some(peer)));
            }
        }
        confirmed
    }

    /// A seated holder has on disk all that this peer held at `stamp`.
    pub(crate) fn on_list_confirmed(&mut self, from: PeerId, doc: DocId, stamp: Stamp, epoch: Epoch, rest: Rest) {
        let Some(round) = self.agenda.seating.rounds.get_mut(&doc).filter(|round| stamp > round.began) else { return };
        let counts = match round.chore {
            Chore::Seat => true,
            // Their plans may need a quorum that only its leaving brings within reach.
            Chore::Leave => epoch == round.epoch && rest > Rest::Unsound,
            _ => epoch == round.epoch && rest == Rest::Complete,
        };
        if counts && !round.confirmed.contains(&from) {
            round.confirmed.push(from);
            if rest == Rest::Complete {
                round.at_rest.0.push(from);
                round.at_rest.1 = self.clock.stamp();
            }
            self.agenda.seating.wake(doc);
        }
    }
}
