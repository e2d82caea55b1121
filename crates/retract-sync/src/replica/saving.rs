//! The saved rule. A change is saved once it is durable here, and a seated holder on another machine has said that it has
//! the change and all its ancestors on disk. No roster change, failure detector or leader is on that path.
//!
//! If that holder loses its disk, the others must know whom else to ask. The document lists its holders and its pins. So a change
//! from any other peer needs two holders, and so does a pin itself, and a laptop whose visit no other machine has stored.

use std::collections::VecDeque;

use retract_text::{Head, Version};
use smallvec::{SmallVec, smallvec};

use super::{Context, Pushed, Replica};
use crate::catalog::CopyRole;
use crate::ids::all_peers_of;
use crate::provenance::Saved;
use crate::roster::Roster;
use crate::saving::Confirmer;
use crate::wire::{self, DocMessage, Stamp};
use crate::{DocId, Error, Outcome, PeerId, Ticket};

/// A push that goes unanswered this long is followed by a `Confirm`, which needs no earlier message to have arrived.
const CONFIRM_AFTER_MS: u64 = 250;
/// How long past its deadline a request waits for this peer's own disk, and how often it looks.
const DISK_PATIENCE_MS: u64 = 30_000;
const DISK_POLL_MS: u64 = 2;
/// A change that is asked about later than this many pushes is confirmed afresh, like a retry.
const LOOK_BACK: usize = 64;

/// Confirmations that wait for a stalled disk. Those past this many are asked for again.
const MAX_OWED: usize = 200_000;

/// A deadline, and the request that has it.
pub(crate) type Wait = (u64, Ticket);

/// The changes of one push, which are not known to be saved.
struct Unsaved {
    stamp: Stamp,
    heads: SmallVec<[Head; 2]>,
    appended: u64,
    since_ms: u64,
    /// It was written here just now, and is not an older change that a client asked about.
    written: bool,
    first_home: Option<Confirmer>,
    confirmed: bool,
    waits: SmallVec<[Wait; 1]>,
}

/// Unsaved changes that nobody waits for any more, kept as a count so that a peer can stay alone for any time.
struct Backlog {
    count: u64,
    newest: Stamp,
    /// With the time of what it has confirmed.
    first_home: Option<(Confirmer, Stamp)>,
    since_ms: u64,
}

#[derive(Default)]
pub(super) struct Pending {
    /// In stamp order.
    recent: VecDeque<Unsaved>,
    older: Option<Backlog>,
    asked_ms: u64,
    /// This laptop's pin is among the changes.
    has_pin: bool,
}

impl Backlog {
    fn since(since_ms: u64) -> Self {
        Self { count: 0, newest: 0, first_home: None, since_ms }
    }
}

impl Confirmer {
    /// Whether this confirmation is enough, after an earlier one of the same changes.
    fn completes(self, first: Option<Self>, needs_two: bool, roster: &Roster) -> bool {
        let machine = |holder: Self| roster.get(holder.peer).map(|member| &member.profile.machine);
        let is_second = |first: Self| machine(first) != machine(self) && (first.is_elsewhere || self.is_elsewhere);
        (self.is_elsewhere && !needs_two) || first.is_some_and(is_second)
    }
}

impl Pending {
    fn since_ms(&self) -> Option<u64> {
        self.older.as_ref().map(|older| older.since_ms).or(self.recent.front().map(|change| change.since_ms))
    }

    fn count(&self) -> u64 {
        let recent = self.recent.iter().filter(|row| row.written).map(|row| row.heads.len()).sum::<usize>();
        recent as u64 + self.older.as_ref().map_or(0, |older| older.count)
    }

    fn position(&self, stamp: Stamp) -> Option<usize> {
        self.recent.binary_search_by_key(&stamp, |change| change.stamp).ok()
    }

    fn fold_abandoned(&mut self, now_ms: u64) {
        let abandoned = |change: &mut Unsaved| {
            change.waits.is_empty() && !change.confirmed && now_ms - change.since_ms >= CONFIRM_AFTER_MS
        };
        while let Some(change) = self.recent.pop_front_if(abandoned) {
            self.fold(&change);
        }
    }

    fn fold(&mut self, change: &Unsaved) {
        if change.written {
            let older = self.older.get_or_insert(Backlog::since(change.since_ms));
            (older.count, older.newest) = (older.count + change.heads.len() as u64, change.stamp);
        }
    }
}

impl Replica {
    // ---- The origin's side ----

    fn pending(&self) -> Option<&Pending> {
        self.ongoing.as_ref()?.pending.as_ref()
    }

    fn pending_mut(&mut self) -> Option<&mut Pending> {
        self.ongoing.as_mut()?.pending.as_mut()
    }

    pub fn is_saving(&self) -> bool {
        self.pending().is_some()
    }

    /// If changes written here are not saved: when the oldest was written, and how many there are.
    pub fn unsaved(&self) -> Option<(u64, u64)> {
        let pending = self.pending()?;
        Some((pending.since_ms()?, pending.count())).filter(|(_, count)| *count > 0)
    }

    /// Such a document must stay in memory: a reload could find its changes damaged, and a `Confirm` of what is
    /// left would then be taken to cover them.
    pub(super) fn has_recent_unsaved(&self) -> bool {
        self.pending().is_some_and(|pending| !pending.recent.is_empty())
    }

    /// Adds a change to those of a push that has not left. Says whether it could.
    pub(super) fn extend_unsaved(&mut self, stamp: Stamp, head: Head) -> bool {
        let appended = self.appended;
        let last = self.pending_mut().and_then(|pending| pending.recent.back_mut());
        let Some(row) = last.filter(|row| row.stamp == stamp) else { return false };
        row.heads.push(head);
        row.appended = appended;
        true
    }

    /// After a start or a load: so many more changes on this disk are not known to be saved.
    pub fn recover_unsaved(&mut self, cx: &mut Context, count: u64) {
        if count > 0 {
            let older =
                self.ongoing().pending.get_or_insert_default().older.get_or_insert(Backlog::since(cx.now.steady_ms));
            (older.count, older.newest) = (older.count + count, cx.clock.stamp());
        }
    }

    /// Ends every wait without an answer. The changes still count as unsaved, and the next load names them.
    pub(super) fn abandon_saves(&mut self, cx: &mut Context) {
        let Some(pending) = self.pending_mut() else { return };
        while let Some(change) = pending.recent.pop_front() {
            pending.fold(&change);
            for wait in change.waits {
                cx.agenda.saving.waits.remove(&wait);
                cx.finish(wait.1, Err(Error::Busy("it is reading the document again")));
            }
        }
        self.forget_if_saved();
    }

    pub(super) fn track(&mut self, cx: &mut Context, head: Head, written: bool) -> Stamp {
        let (stamp, appended, since_ms) = (cx.clock.stamp(), self.appended, cx.now.steady_ms);
        let (heads, waits) = (smallvec![head], SmallVec::new());
        let change = Unsaved { stamp, heads, appended, since_ms, written, first_home: None, confirmed: false, waits };
        self.ongoing().pending.get_or_insert_default().recent.push_back(change);
        stamp
    }

    /// The unsaved push that holds this change, and nothing that the change does not build on.
    pub fn push_ending_in(&self, change: Head) -> Option<Stamp> {
        let row = self.pending()?.recent.iter().rfind(|row| row.written && row.heads.last() == Some(&change))?;
        let is_all = self.loaded()?.document.includes(&vec![change].into(), &row.heads.iter().copied().collect());
        (is_all == Ok(true)).then_some(row.stamp)
    }

    fn tracked(&mut self, stamp: Stamp) -> Option<&mut Unsaved> {
        let pending = self.pending_mut()?;
        pending.position(stamp).map(|at| &mut pending.recent[at])
    }

    /// The document is in memory and holds the change. If that was not just written here, nothing is assumed about
    /// it: it may be a retry of a change that only this peer has.
    pub fn await_saved(&mut self, cx: &mut Context, ticket: Ticket, head: Head, deadline: u64) {
        let recent = self.pending().into_iter().flat_map(|pending| pending.recent.iter().rev());
        let tracked =
            recent.take(LOOK_BACK).find(|row| row.heads.iter().rev().any(|other| *other == head)).map(|row| row.stamp);
        let stamp = tracked.unwrap_or_else(|| self.track(cx, head, false));
        self.tracked(stamp).expect("the change is tracked").waits.push((deadline, ticket));
        cx.agenda.saving.waits.insert((deadline, ticket), (cx.doc, stamp, deadline.saturating_add(DISK_PATIENCE_MS)));
        if tracked.is_none() {
            self.ask_to_confirm(cx, None);
        }
    }

    /// Asks the holders, or one of them, to confirm all that this peer holds.
    pub fn ask_to_confirm(&mut self, cx: &mut Context, only: Option<PeerId>) {
        self.show(cx, only, None);
    }

    /// The same, with the part of it that holders who refuse this laptop are to confirm.
    pub fn show(&mut self, cx: &mut Context, only: Option<PeerId>, saved: Option<Saved>) {
        // The answer would be taken to cover changes that the summary does not name.
        if self.summary_is_old && self.is_loading() {
            return;
        }
        self.refresh_summary(cx);
        let homes: SmallVec<[PeerId; 8]> =
            self.servers().iter().copied().filter(|home| only.is_none_or(|only| only == *home)).collect();
        let (stamp, version) = (cx.clock.stamp(), self.summary.version.clone());
        cx.links.tell_each(&homes, cx.doc, DocMessage::Confirm { stamp, version, saved: saved.map(Box::new) });
        if !self.is_in_digests() {
            cx.agenda.wanted.extend(homes);
        }
    }

    pub fn is_saving_its_pin(&self) -> bool {
        self.pending().is_some_and(|pending| pending.has_pin)
    }

    /// The unsaved changes include this laptop's pin.
    pub fn note_unsaved_pin(&mut self) {
        self.pending_mut().into_iter().for_each(|pending| pending.has_pin = true);
    }

    fn needs_two_homes(&self, home: Confirmer) -> bool {
        let is_found = self.standing.is_seated || self.role == CopyRole::Pinned;
        self.other_homes >= 2 && (home.is_unwitnessed || self.is_saving_its_pin() || !is_found)
    }

    /// A home has all that this peer held at `stamp`.
    pub fn on_confirmed(&mut self, cx: &mut Context, home: Confirmer, stamp: Stamp) {
        let needs_two = self.needs_two_homes(home);
        let Some(pending) = self.pending_mut() else { return };
        let is_saved = |older: &mut Backlog| {
            let first = older.first_home.replace((home, stamp)).filter(|(_, stamp)| older.newest < *stamp);
            older.newest < stamp && home.completes(first.map(|(first, _)| first), needs_two, cx.roster)
        };
        let had_backlog = pending.older.take_if(is_saved).is_some();
        let covered = pending.recent.iter().map(|change| change.stamp).take_while(|other| *other < stamp);
        for stamp in covered.collect::<Vec<_>>() {
            self.on_stored(cx, home, stamp);
        }
        if had_backlog {
            self.forget_if_saved();
            // The stored summary counts those as unsaved.
            self.store_summary(cx);
        }
    }

    /// A home has the push with this stamp.
    pub fn on_stored(&mut self, cx: &mut Context, home: Confirmer, stamp: Stamp) {
        let needs_two = self.needs_two_homes(home);
        if self
            .tracked(stamp)
            .is_some_and(|change| home.completes(change.first_home.replace(home), needs_two, cx.roster))
        {
            self.end_saving(cx, stamp);
        }
    }

    /// Enough homes have the push with this stamp, so it is saved once it is durable here.
    pub fn end_saving(&mut self, cx: &mut Context, stamp: Stamp) {
        let Some(change) = self.tracked(stamp) else { return };
        let was_confirmed = std::mem::replace(&mut change.confirmed, true);
        if change.appended <= cx.disk.durable {
            (!was_confirmed).then(|| cx.agenda.saving.race.note_lead());
            self.call_saved(cx, stamp);
        } else if !was_confirmed {
            cx.agenda.saving.race.note_behind(cx.now.steady_ms, cx.now.steady_ms - change.since_ms);
            cx.agenda.saving.awaiting_disk.push((change.appended, cx.doc, stamp));
        }
    }

    fn call_saved(&mut self, cx: &mut Context, stamp: Stamp) {
        let Some(pending) = self.pending_mut() else { return };
        let (had_pin, change) = (pending.has_pin, pending.position(stamp).and_then(|at| pending.recent.remove(at)));
        for wait in change.into_iter().flat_map(|change| change.waits) {
            cx.agenda.saving.waits.remove(&wait);
            cx.finish(wait.1, Ok(Outcome::Saved(true)));
        }
        self.forget_if_saved();
        if had_pin && !self.is_saving() {
            self.store_summary(cx);
        }
    }

    fn forget_if_saved(&mut self) {
        self.ongoing().pending.take_if(|pending| pending.since_ms().is_none());
    }

    /// A wait's time is up. "Not saved" promises that the change is durable here, so that can take longer.
    pub fn expire_wait(&mut self, cx: &mut Context, wait: Wait, stamp: Stamp, give_up_ms: u64) {
        let (now_ms, change) = (cx.now.steady_ms, self.tracked(stamp).expect("a change with waits is tracked"));
        change.waits.retain(|other| *other != wait);
        let result = if change.appended <= cx.disk.durable {
            Ok(Outcome::Saved(false))
        } else if let Some(reason) = &cx.disk.failure {
            Err(Error::DiskFailed(reason.clone()))
        } else if now_ms >= give_up_ms {
            Err(Error::Busy("its disk has stalled"))
        } else {
            let wait = (now_ms + DISK_POLL_MS.max((now_ms + DISK_PATIENCE_MS - give_up_ms) / 4), wait.1);
            change.waits.push(wait);
            cx.agenda.saving.waits.insert(wait, (cx.doc, stamp, give_up_ms));
            return;
        };
        cx.finish(wait.1, result);
    }

    pub fn chase_unsaved(&mut self, cx: &mut Context) {
        let Some(pending) = self.ongoing.as_mut().and_then(|ongoing| ongoing.pending.as_mut()) else { return };
        let now_ms = cx.now.steady_ms;
        pending.fold_abandoned(now_ms);
        let Some(since_ms) = pending.since_ms() else { return self.forget_if_saved() };
        if now_ms - since_ms.max(pending.asked_ms) >= CONFIRM_AFTER_MS {
            pending.asked_ms = now_ms;
            if self.standing.has_gap {
                self.review_standing(cx);
            }
            self.ask_to_confirm(cx, None);
        }
    }

    pub fn save_waits(&self) -> usize {
        self.pending().into_iter().flat_map(|pending| &pending.recent).map(|change| change.waits.len()).sum()
    }

    pub(super) fn assert_saving_is_ordered(&self, doc: DocId) {
        let Some(Pending { recent, older, .. }) = self.pending() else { return };
        assert!(older.is_some() || !recent.is_empty(), "{doc} is saving nothing");
        assert!(recent.iter().is_sorted_by(|one, next| one.stamp < next.stamp), "{doc} has pushes out of order");
        assert!(recent.iter().all(|change| change.appended <= self.appended), "{doc} pushed what it did not log");
    }

    // ---- A home's side ----

    /// Sends a confirmation once all that this peer holds of the document is durable. Only a seated holder confirms:
    /// no reader would know to ask any other. A laptop gets seals for the changes that `heads` gives.
    pub fn confirm_when_durable(
        &self,
        cx: &mut Context,
        peer: PeerId,
        message: DocMessage<'static>,
        heads: impl FnOnce() -> Vec<Head>,
    ) {
        if !self.standing.is_seated || cx.disk.failure.is_some() {
            return;
        }
        if self.appended <= cx.disk.durable {
            cx.tell_sealed(peer, message, heads);
        } else if cx.agenda.saving.owed.len() < MAX_OWED {
            let heads = if cx.links.is_server(peer) { Vec::new() } else { heads() };
            cx.agenda.saving.owed.push_back((cx.disk.appended, peer, cx.doc, message, heads));
        }
    }

    /// The answer to a push, all of whose changes are here.
    pub(super) fn confirm_push(&self, cx: &mut Context, Pushed { origin, stamp, urgency }: Pushed, changes: &[u8]) {
        self.confirm_when_durable(cx, origin, DocMessage::Stored { stamp, urgency }, || wire::tips_in(changes));
    }

    /// The answer to a `Confirm` whose version is here.
    pub fn confirm_version(&self, cx: &mut Context, peer: PeerId, stamp: Stamp, version: &Version) {
        let confirmed = DocMessage::Confirmed { stamp, epoch: cx.ring.epoch(), rest: self.state_of_rest(cx) };
        self.confirm_when_durable(cx, peer, confirmed, || version.heads().to_vec());
    }

    pub fn answer_confirms(&self, cx: &mut Context) {
        let met = cx.agenda.saving.unmet.extract_if(all_peers_of(cx.doc), |_, (_, version)| self.holds(version));
        for ((_, peer), (stamp, version)) in met.collect::<Vec<_>>() {
            self.confirm_version(cx, peer, stamp, &version);
        }
    }
}
