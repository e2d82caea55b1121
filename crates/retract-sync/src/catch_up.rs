//! When a peer may answer for a document, and when it may say that there is none.
//!
//! A peer cannot tell an old disk from a current one. So after a start it gets all that each possible holder in reach
//! has. What is saved is on two machines, so that is everything if the others are all on one, and no holder is known to have
//! lost its copy. Otherwise it needs a witness: a copy that has caught up itself, or the whole copies of two seated holders,
//! of which only one can be from an old disk. A copy that was made from that one alone is not seated.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use retract_store::Request;

use crate::catalog::CopyRole;
use crate::contacts::Reach;
use crate::exchanges::Consulted;
use crate::knowledge::Condition;
use crate::replica::{Context, Replica};
use crate::wire::{Quality, Stamp};
use crate::{Action, DocId, Node, Owner, PeerId, Stage, Tenure};

const DOCUMENTS_PER_TURN: usize = 16;
/// How many copies are looked at in one tick, to see whether they have caught up without being asked for.
const CHECKS_PER_TICK: usize = 500;
/// `status` can know of damage only once the bytes have been read. So a server checks a document this often, however
/// few it has, but gets round to the same one no sooner than the second figure.
const SCRUB_GAP_MS: u64 = 1_000;
const SHORTEST_SCRUB_MS: u64 = 10_000;
/// How often a guest with a loss asks the homes for it.
const GUEST_ASKING_MS: u64 = 3_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CatchUp {
    CaughtUp,
    /// Answers are on their way.
    Waiting,
    /// Those who would know cannot be reached.
    CutOff,
    /// Everyone who could hold the document has said that they do not.
    Nowhere,
}

/// How a set of peers has responded so far.
#[derive(Default)]
pub(crate) struct Poll {
    pub waiting: bool,
    pub unreachable: Vec<PeerId>,
}

/// Documents that catch up for no client, a few at a time and in turn.
#[derive(Default)]
pub(crate) struct Turns {
    docs: BTreeSet<DocId>,
    last: Option<DocId>,
    /// Those that have been loaded or answered since. They would leave memory, and forget that, before their turn came round.
    stirred: BTreeSet<DocId>,
    /// The document whose stored bytes were checked last, and when.
    scrubbed: Option<(DocId, u64)>,
    /// Guests with a loss need answers from after this, and when that was.
    asked: (Stamp, u64),
}

impl Turns {
    pub fn insert(&mut self, doc: DocId) {
        self.docs.insert(doc);
    }

    pub fn remove(&mut self, doc: DocId) {
        self.docs.remove(&doc);
    }

    pub fn contains(&self, doc: DocId) -> bool {
        self.docs.contains(&doc)
    }

    pub fn stir(&mut self, doc: DocId) {
        if self.docs.contains(&doc) {
            self.stirred.insert(doc);
        }
    }

    pub fn next_turn(&mut self) -> BTreeSet<DocId> {
        let rest = self.docs.range((self.last.map_or(Unbounded, Excluded), Unbounded));
        let turn = Vec::from_iter(rest.chain(&self.docs).copied().take(DOCUMENTS_PER_TURN.min(self.docs.len())));
        self.last = turn.last().copied();
        std::mem::take(&mut self.stirred).into_iter().filter(|doc| self.docs.contains(doc)).chain(turn).collect()
    }
}

impl Replica {
    /// Nobody pushes to a guest, so what it once heard says nothing about now.
    pub fn stays_caught_up(&self) -> bool {
        self.state.is_caught_up() && self.role != CopyRole::Guest
    }

    /// The document was made here, and nobody else had it when they were asked. That can be long ago, after a pause.
    pub fn note_made_here(&mut self, cx: &mut Context) {
        self.note_whole(cx);
        let asked_ms = self.in_memory().answers.values().map(|answer| answer.asked_ms).min();
        self.state.note_made_here(asked_ms.unwrap_or(cx.knowledge.elapsed_ms(cx.now)));
    }

    /// The copy holds less than was thought, so what its replicas have announced so far may not be here.
    pub fn fall_to(&mut self, cx: &mut Context, condition: Condition) {
        cx.knowledge.losses.is_unannounced |= condition == Condition::Damaged;
        self.state.fall_to(condition, cx.clock.stamp());
        cx.links.open.values_mut().for_each(|link| link.comparison.start_over());
    }
}

impl Node {
    /// Whether `Need::Open` would end at once, so that the caller can skip it.
    pub fn is_open(&self, doc: DocId) -> bool {
        self.is_usable(doc) && self.unchecked_return_ms(doc).is_none()
    }

    pub(crate) fn is_usable(&self, doc: DocId) -> bool {
        self.docs.get(&doc).is_some_and(Replica::stays_caught_up)
            && self.disk.failure.is_none()
            && self.loaded(doc).is_some()
    }

    pub(crate) fn poll_peers(&mut self, doc: DocId, peers: &[PeerId], after: Stamp) -> Poll {
        let mut poll = Poll::default();
        let me = self.me;
        for peer in peers.iter().filter(|peer| **peer != me) {
            // One that is down has been dialled in vain for minutes.
            if self.is_down(*peer) && !self.links.open.contains_key(peer) {
                poll.unreachable.push(*peer);
                continue;
            }
            match self.consult(doc, *peer, after) {
                Consulted::Answered(_) => {}
                Consulted::Waiting => poll.waiting = true,
                Consulted::Unreachable => poll.unreachable.push(*peer),
            }
        }
        poll
    }

    /// Whether peers that cannot be reached may be all that knows of something. One machine that has been down for
    /// the grace period is not waited for: what it had saved is on another too.
    pub(crate) fn may_have_more(&self, unreachable: &[PeerId]) -> bool {
        unreachable.iter().any(|peer| !self.is_down(*peer)) || self.count_machines(unreachable) > 1
    }

    /// Takes the next step towards answering for a document that is in memory. Where this peer has no standing
    /// knowledge, only answers to questions asked after `asked` count.
    pub(crate) fn catch_up(&mut self, doc: DocId, asked: Stamp) -> CatchUp {
        self.catch_up_for(Owner::PEER, doc, asked)
    }

    pub(crate) fn catch_up_for(&mut self, owner: Owner, doc: DocId, asked: Stamp) -> CatchUp {
        let replica = &self.docs[&doc];
        if replica.stays_caught_up() {
            return CatchUp::CaughtUp;
        }
        if !self.has_found_its_cluster() {
            return if self.waits_to_be_dialled() { CatchUp::Waiting } else { CatchUp::CutOff };
        }
        let is_told = replica.role != CopyRole::Guest && replica.state.is_whole();
        let after = self.doubted_until(doc, None).max(if is_told { 0 } else { asked });
        let mut holders = self.possible_holders(doc);
        if replica.is_created() && !replica.state.is_whole() && replica.is_unlisted(&self.roster) {
            // It may come from one backup, while a later one was restored anywhere.
            let others = self.servers_of_small_cluster().filter(|peer| *peer != self.me && !holders.contains(peer));
            holders.extend(Vec::from_iter(others));
        }
        holders.extend(Vec::from_iter(self.restorers_of(doc).filter(|peer| !holders.contains(peer))));
        holders.extend(self.surveys.found(doc, asked).into_iter().flat_map(|found| &found.holders));
        let unheard = holders.iter().copied().filter(|peer| !is_told || !self.has_all_of(doc, *peer));
        let unheard: Vec<PeerId> = unheard.collect();
        let Poll { waiting, unreachable } = self.poll_peers(doc, &unheard, after);
        if self.poll_peers(doc, &self.volunteers(doc), after).waiting || waiting {
            // Servers give a laptop no answer about such a copy.
            return if self.may_be_in_awaited_backup(doc) { CatchUp::CutOff } else { CatchUp::Waiting };
        }
        if let Some(held_back) = self.hold_back_for_mending(doc, &unreachable) {
            return held_back;
        }
        let (replica, loaded) = (&self.docs[&doc], self.docs[&doc].in_memory());
        if !replica.is_created() {
            // A copy that is damaged, or that its holder cannot read, still shows that the document exists.
            let exists = loaded.salvage.is_some() || loaded.answers.values().any(|answer| answer.quality.is_some());
            return if unreachable.is_empty() && !exists {
                self.standing_without_copy(owner, doc, after)
            } else {
                CatchUp::CutOff
            };
        }
        if self.awaits_backups_of(doc) || self.restorers_of(doc).any(|peer| unreachable.contains(&peer)) {
            return CatchUp::CutOff;
        }
        if !self.can_do_without(doc, &holders, &unreachable) {
            holders.retain(|peer| !unreachable.contains(peer));
            // A holder can have caught up since it last answered.
            let after = after.max(asked);
            if self.poll_peers(doc, &holders, after).waiting {
                return CatchUp::Waiting;
            }
            if !self.has_witness(doc, &holders, &unreachable, after) {
                return CatchUp::CutOff;
            }
        }
        self.with(doc, |replica, cx| {
            replica.note_whole(cx);
            replica.state.catch_up();
        });
        CatchUp::CaughtUp
    }

    fn servers_of_small_cluster(&self) -> impl Iterator<Item = PeerId> {
        let is_small = self.ring.machines() <= self.tuning.small_cluster;
        self.ring.servers().map(|(peer, _)| peer).filter(move |_| is_small)
    }

    fn can_do_without(&self, doc: DocId, holders: &[PeerId], missing: &[PeerId]) -> bool {
        let is_elsewhere = |peer: &PeerId| !missing.contains(peer) && self.count_machines(&[self.me, *peer]) == 2;
        let is_damaged = self.docs[&doc].state.condition() == Condition::Damaged;
        // Nothing says that they ever had it, and the first list will name them.
        let is_unlisted = self.docs[&doc].is_unlisted(&self.roster);
        let is_bearable =
            self.count_machines(missing) == 1 || (is_unlisted && missing.iter().all(|it| self.is_down(*it)));
        missing.is_empty()
            || (is_bearable && holders.iter().any(is_elsewhere) && !is_damaged && !self.has_lost_a_copy(doc, missing))
    }

    /// Whether the second machine with which the `missing` servers saved a change may have forgotten it. No length of
    /// silence changes that, so only their return or an order to give them up ends the doubt.
    pub(crate) fn has_lost_a_copy(&self, doc: DocId, missing: &[PeerId]) -> bool {
        let is_short = |peer| match self.answer_of(doc, peer) {
            Some(answer) => answer.quality.is_none_or(|it| it == Quality::Partial),
            None => self.may_have_damage(peer),
        };
        // A new document seats its homes before they have it. By the end of the grace period, a true loss has been told.
        let may_have_had_more = |peer| {
            let lost = self.member(peer).map_or(0, |it| it.marks.lost);
            let is_in_doubt = |&it: &PeerId| self.member(it).is_none_or(|it| !it.down || it.marks.shown < lost);
            missing.iter().any(is_in_doubt) || self.may_have_damage(peer)
        };
        let has_lost = |it: &Tenure| {
            let has_forgotten =
                || (is_short(it.peer) && may_have_had_more(it.peer)) || self.has_gone_back(it.peer, missing);
            it.is_lost(&self.roster) || (it.stage == Stage::Seated && has_forgotten())
        };
        let mut others = self.docs[&doc].tenures(&self.roster).filter(|it| !missing.contains(&it.peer));
        !missing.is_empty() && others.any(has_lost)
    }

    /// Whether some copy here cannot be served until a silent server returns or is given up, since another has lost data.
    pub fn awaits_after_a_loss(&self, silent: PeerId) -> bool {
        let is_held_up = |(doc, it): (&DocId, &Replica)| {
            !it.state.is_caught_up()
                && it.listed(&self.roster).any(|it| it == silent)
                && self.has_lost_a_copy(*doc, &[silent])
        };
        self.docs.iter().any(is_held_up)
    }

    /// Its word does not say in which documents.
    fn may_have_damage(&self, peer: PeerId) -> bool {
        self.links.open.get(&peer).is_some_and(|link| !link.last_beat.is_undamaged)
    }

    /// Whether its folder was put back, and one of the `missing` servers has not had its own copies confirmed since.
    fn has_gone_back(&self, peer: PeerId, missing: &[PeerId]) -> bool {
        let Some(member) = self.member(peer).filter(|it| it.was_put_back()) else { return false };
        missing.iter().filter_map(|it| self.member(*it)).any(|it| it.marks.shown < member.marks.lost)
    }

    /// The homes of a document without a list count as seated, as they will be.
    fn has_witness(&self, doc: DocId, holders: &[PeerId], missing: &[PeerId], after: Stamp) -> bool {
        let (replica, quality) =
            (&self.docs[&doc], |peer| self.answer_of(doc, peer).filter(|it| it.stamp > after)?.quality);
        let is_unlisted = replica.is_unlisted(&self.roster);
        let is_seated = |peer| replica.seats(&self.roster, peer) || (is_unlisted && replica.homes().contains(&peer));
        let mut whole = holders.to_vec();
        whole.retain(|peer| quality(*peer) == Some(Quality::Whole) && is_seated(*peer));
        whole.extend(
            (replica.standing.is_seated || (is_unlisted && replica.role == CopyRole::Home && replica.state.is_whole()))
                .then_some(self.me),
        );
        whole.retain(|peer| !self.has_gone_back(*peer, missing));
        self.count_machines(&whole) > 1 || holders.iter().any(|peer| quality(*peer) == Some(Quality::Current))
    }

    /// Idle copies catch up on the holders' words alone, so that they can be served if this peer is cut off later.
    pub(crate) fn gather_unchecked(&mut self) {
        if self.knowledge.unchecked.is_empty()
            && self.has_found_its_cluster()
            && std::mem::take(&mut self.knowledge.has_news)
        {
            self.knowledge
                .unchecked
                .extend(self.agenda.census.documents(|kind| kind.condition == Condition::Unchecked));
        }
    }

    pub(crate) fn catch_up_some(&mut self) {
        for _ in 0..CHECKS_PER_TICK {
            let Some(doc) = self.knowledge.unchecked.pop_front() else { return };
            if self.docs.get(&doc).is_none_or(|replica| !replica.is_created() || replica.role == CopyRole::Guest) {
                continue;
            }
            let holders = self.possible_holders(doc);
            let missing: Vec<PeerId> = holders.iter().copied().filter(|peer| !self.has_all_of(doc, *peer)).collect();
            let is_pending = |peer: &PeerId| self.reach(*peer) != Reach::Unreachable || !self.has_tried(*peer);
            let is_in_doubt = !missing.is_empty() && self.has_lost_a_copy(doc, &missing);
            if !self.docs[&doc].is_sound()
                || missing.iter().any(is_pending)
                || is_in_doubt
                || self.awaits_backups_of(doc)
                || self.restorers_of(doc).any(|peer| !self.has_all_of(doc, peer))
            {
                self.knowledge.has_news = true;
            } else if self.can_do_without(doc, &holders, &missing) {
                self.with(doc, |replica, _| replica.state.catch_up());
            }
        }
    }

    pub(crate) fn has_tried(&self, peer: PeerId) -> bool {
        self.is_down(peer) || self.contacts.absent_ms(peer, self.now.steady_ms) > 0
    }

    /// What it means that every peer asked has no copy.
    fn standing_without_copy(&mut self, owner: Owner, doc: DocId, after: Stamp) -> CatchUp {
        // The search has a doubt if none of the machine's other lanes holds a document either.
        let is_lone_founder = self.roster.iter().all(|it| it.profile.machine == self.profile().machine)
            && (self.roster.len() > 1 || self.summaries().next().is_some());
        if !(self.has_company() || is_lone_founder) {
            return CatchUp::CutOff;
        }
        // Its roster may be from an old disk, so the servers that it lacks get time to dial.
        if self.now.steady_ms - self.started_ms < self.tuning.link_timeout_ms {
            return CatchUp::Waiting;
        }
        // The ring does not lead to a copy that was saved in an outage, restored, or placed by an earlier release.
        let Some(found) = self.surveys.found(doc, after) else {
            self.search_for(owner, doc);
            return CatchUp::Waiting;
        };
        if self.may_hide_a_document(&found.silent) { CatchUp::CutOff } else { CatchUp::Nowhere }
    }

    /// What is saved is on two machines, so one silent machine hides a document only if another has lost its disk
    /// and neither is among its likely holders. Only a cluster so large that some machine is often out runs that risk.
    fn may_hide_a_document(&self, silent: &BTreeSet<PeerId>) -> bool {
        if self.ring.machines() <= self.tuning.small_cluster {
            return !silent.is_empty();
        }
        let not_given_up = silent.iter().map(|peer| self.member(*peer)).filter(|it| it.is_none_or(|it| !it.down));
        not_given_up.map(|member| member.map(|it| &it.profile.machine)).collect::<BTreeSet<_>>().len() > 1
    }

    /// Has the store check the next document, if that is due. It asks for a snapshot of a damaged one, and the load
    /// for that starts the mending.
    pub(crate) fn scrub_one(&mut self) {
        // Beginning anywhere lets a peer that restarts often still get round to all.
        let (last, at_ms) = self.agenda.mending.scrubbed.unwrap_or_else(|| (self.new_doc_id(), self.started_ms));
        self.agenda.mending.scrubbed = Some((last, at_ms));
        let next = self.docs.range((Excluded(last), Unbounded)).chain(&self.docs).next();
        let count = self.docs.len().max(1) as u64;
        let server_gap_ms = (!self.own_entry().is_laptop()).then_some(SCRUB_GAP_MS.max(SHORTEST_SCRUB_MS / count));
        if let Some((&doc, _)) = next
            && self.now.steady_ms - at_ms >= (self.tuning.scrub_ms / count).min(server_gap_ms.unwrap_or(u64::MAX))
        {
            self.agenda.mending.scrubbed = Some((doc, self.now.steady_ms));
            // A snapshot would end the chance that the disk gives such a copy's bytes back.
            if !self.knowledge.damage.contains_key(&doc) {
                self.actions.push_back(Action::Disk(Request::Check { doc: doc.0 }));
            }
        }
    }

    /// Completes partial copies without waiting for a client to ask for them.
    pub(crate) fn mend_some(&mut self) {
        // Nobody pushes to a guest, so only asking shows it that the homes have got back what it has lost.
        let is_guest_with_loss = |node: &Node, doc| {
            node.has_own_loss(doc) && node.docs.get(&doc).is_some_and(|it| it.role == CopyRole::Guest)
        };
        let guests: Vec<DocId> =
            self.knowledge.damage.keys().copied().filter(|doc| is_guest_with_loss(self, *doc)).collect();
        if !guests.is_empty() && self.now.steady_ms - self.agenda.mending.asked.1 >= GUEST_ASKING_MS {
            self.agenda.mending.asked = (self.stamp(), self.now.steady_ms);
        }
        // A load takes them out.
        self.agenda.mending.docs.extend(guests);
        for doc in self.agenda.mending.next_turn() {
            let damaged = self.loaded(doc).is_none_or(|live| live.salvage.is_some());
            let worthwhile = damaged || self.summary(doc).is_some();
            if worthwhile && self.disk.failure.is_none() && !self.docs[&doc].is_fetching() && self.ensure_loaded(doc) {
                self.catch_up(doc, if is_guest_with_loss(self, doc) { self.agenda.mending.asked.0 } else { 0 });
            }
        }
    }
}
