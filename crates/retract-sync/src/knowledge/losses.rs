//! After a server has lost data: who may now hold the only copy of a saved change.
//!
//! A change that was saved with that server is left on one other member, and only that member knows. So each loss gets
//! a number in the roster. Every member then has a home confirm each of its copies, and notes the number in its own
//! entry. Until it has, giving it up needs an explicit order, and if it is a laptop, its pinned documents are not safe.

mod barred;
mod newcomers;
mod partners;
mod restarts;
mod verdict;
mod visits;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use retract_store::{LOST_LOG, RESTORED, Request};

pub(crate) use self::verdict::Verdict;
use crate::catalog::{CopyRole, pins_of};
use crate::ids::all_peers_of;
use crate::member::Start;
use crate::wire::Stamp;
use crate::{Action, DocId, Member, MemberState, Node, PeerId, Summary};

/// How many copies are offered for confirmation at a time, and how long the homes get for them.
const BATCH: usize = 2_000;
const REPEAT_MS: u64 = 500;

#[derive(Default)]
pub(crate) struct Losses {
    /// This peer has lost data, and the roster does not say so yet.
    pub is_unannounced: bool,
    is_of_disk: bool,
    /// The folder says so until the cluster has made up for it.
    lost_log: Option<LostLog>,
    /// It has had an earlier life, and has yet to make a ring of another machine's roster in this one.
    pub is_roster_old: bool,
    /// The last loss that an earlier life has shown its copies for. `None` if none can have saved anything.
    pub shown_before: Option<u64>,
    showing: Option<Showing>,
    barred: barred::Barred,
    inquest: verdict::Inquest,
    newcomers: newcomers::Newcomers,
    restarts: restarts::Restarts,
    visits: visits::Visits,
}

/// Some of the log is gone, and nothing says whose changes it held. The number is the byte in [`LOST_LOG`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum LostLog {
    Found = 1,
    /// A roster with the loss is stored.
    Announced = 2,
}

impl Losses {
    pub fn recover(blobs: &BTreeMap<String, Vec<u8>>) -> Self {
        let mark = blobs.get(LOST_LOG).and_then(|mark| mark.first());
        let lost_log = mark.map(|&it| if it == LostLog::Announced as u8 { LostLog::Announced } else { LostLog::Found });
        let mut losses = Self { lost_log, ..Self::default() };
        losses.inquest.is_restored = blobs.get(RESTORED).is_some_and(|mark| !mark.is_empty());
        losses.inquest.began_restored = losses.inquest.is_restored;
        if lost_log == Some(LostLog::Found) {
            losses.note_lost_disk();
        }
        losses
    }

    /// A showing that is under way must also cover what this peer held at `stamp`.
    pub fn show_also(&mut self, doc: DocId, stamp: Stamp) {
        if let Some(showing) = &mut self.showing {
            let least = showing.docs.entry(doc).or_default();
            *least = stamp.max(*least);
        }
    }

    /// When this process started, the folder had taken a backup, and not all of that was known to be on another machine.
    pub fn began_restored(&self) -> bool {
        self.inquest.began_restored
    }

    pub fn is_showing(&self, doc: DocId) -> bool {
        self.showing.as_ref().is_some_and(|showing| showing.docs.contains_key(&doc))
    }

    /// The folder is new, or older than this peer's last start.
    pub fn note_lost_disk(&mut self) {
        (self.is_unannounced, self.is_of_disk, self.is_roster_old) = (true, true, true);
    }
}

/// The copies that no home has confirmed since the loss with this number.
struct Showing {
    loss: u64,
    /// Each with the earliest time as of which that counts.
    docs: BTreeMap<DocId, Stamp>,
    /// The last one that was offered, and when the next are due.
    last: Option<DocId>,
    due_ms: u64,
}

impl Node {
    /// Later than all that this peer knows of. The clock orders it among those that it does not.
    pub(crate) fn next_loss(&self) -> u64 {
        self.now.unix_ms.max(self.roster.latest_loss_of_any().max(self.roster.latest_asked()).saturating_add(1))
    }

    /// A lost disk makes a new ring, so that nobody takes this peer's word without knowing of the loss. After damage
    /// it still has its documents, and names their pins itself.
    pub(crate) fn announce_loss(&mut self) {
        if !self.gossip.joined || !std::mem::take(&mut self.knowledge.losses.is_unannounced) {
            return;
        }
        let is_of_disk = std::mem::take(&mut self.knowledge.losses.is_of_disk);
        let was_put_back = is_of_disk && !self.gossip.identity.is_new && !self.own_entry().is_laptop();
        let mut own = self.own_entry().clone().put_back_if(was_put_back).raised(is_of_disk.into());
        own.marks.lost = if own.is_laptop() { own.marks.lost.saturating_add(1) } else { self.next_loss() };
        self.adopt(own);
        if is_of_disk {
            self.gossip.hasten_ring();
        }
        // Ahead of any answer about a document.
        for peer in Vec::from_iter(self.links.open.keys().copied().filter(|_| was_put_back)) {
            self.introduce_to(peer);
        }
    }

    /// Takes a laptop's own entry. It tells of a loss by raising its number, but only a server chooses the new one.
    pub(crate) fn number_loss_of(&self, mut laptop: Member) -> Option<Member> {
        let (known, next) = (self.member(laptop.id()).map(|it| it.marks).unwrap_or_default(), self.next_loss());
        if laptop.marks.lost > next.max(known.lost) {
            return None;
        }
        laptop.marks.lost = if laptop.marks.lost > known.lost { next } else { known.lost };
        Some(laptop)
    }

    /// The loss is announced before this life's first roster is stored.
    fn review_lost_log(&mut self) {
        let Losses { lost_log, is_unannounced, .. } = self.knowledge.losses;
        let next = match lost_log {
            Some(LostLog::Found) if !is_unannounced && self.own_entry().start == Start::Stored => {
                Some(LostLog::Announced)
            }
            Some(LostLog::Announced) if self.is_own_loss_made_up_for() => None,
            _ => return,
        };
        self.knowledge.losses.lost_log = next;
        let bytes = Vec::from_iter(next.map(|it| it as u8));
        self.actions.push_back(Action::Disk(Request::PutBlob { name: LOST_LOG.into(), bytes }));
    }

    /// There are servers on other machines, and each has had its copies confirmed since this peer's last loss.
    fn is_own_loss_made_up_for(&self) -> bool {
        let own = self.own_entry();
        let servers = self.roster.iter().filter(|it| !it.is_laptop() && it.state != MemberState::Left);
        let others = servers.filter(|it| it.profile.machine != own.profile.machine);
        others.map(|it| it.marks.shown).min().is_some_and(|shown| shown >= own.marks.lost)
    }

    pub(crate) fn review_losses(&mut self) {
        self.review_lost_log();
        self.review_visits();
        self.review_partners();
        self.review_barred_pins();
        self.review_verdicts();
        self.seek_known_servers();
        if !self.gossip.joined || !self.has_read_its_disk() {
            return;
        }
        // Laptops save nothing with each other.
        let loss = if self.own_entry().is_laptop() {
            self.roster.latest_wanted_of(self.me).max(self.own_entry().marks.doubted)
        } else {
            self.roster.latest_loss_of_any()
        };
        let now_ms = self.now.steady_ms;
        if loss <= self.own_entry().marks.shown {
            return;
        }
        let mut showing = self.knowledge.losses.showing.take().filter(|it| it.loss == loss).unwrap_or_else(|| {
            let began = self.stamp();
            Showing { loss, docs: self.docs.keys().map(|doc| (*doc, began)).collect(), last: None, due_ms: 0 }
        });
        if now_ms >= showing.due_ms {
            let rest = showing.docs.range((showing.last.map_or(Unbounded, Excluded), Unbounded)).chain(&showing.docs);
            let turn = rest.map(|(doc, _)| *doc).take(showing.docs.len().min(BATCH + self.tuning.walk_documents));
            let (held, gone): (Vec<DocId>, Vec<_>) = turn.partition(|doc| self.summary(*doc).is_some());
            gone.iter().for_each(|doc| _ = showing.docs.remove(doc));
            for doc in held.into_iter().take(BATCH) {
                self.show_copy(doc, None);
                showing.last = Some(doc);
            }
            showing.due_ms = now_ms + REPEAT_MS;
        }
        self.knowledge.losses.showing = Some(showing);
        self.end_showing_if_done();
    }

    /// A laptop that is refused the document answers only for what it may have called saved.
    pub(crate) fn show_copy(&mut self, doc: DocId, only: Option<PeerId>) {
        let is_refused = self.knowledge.refusals.range(all_peers_of(doc)).next().is_some();
        // The doubt that follows a restart is about a visit, and a laptop has kept a record in every visit.
        let saved = is_refused.then(|| self.saved_here(doc, self.may_hold_only_copies(self.own_entry())));
        self.with(doc, |replica, cx| replica.show(cx, only, saved));
    }

    /// A home on another machine has all that this peer held at `stamp`, or has no need of it.
    pub(crate) fn note_shown(&mut self, doc: DocId, stamp: Stamp) {
        let is_covered = |showing: &&mut Showing| showing.docs.get(&doc).is_some_and(|least| stamp >= *least);
        if let Some(showing) = self.knowledge.losses.showing.as_mut().filter(is_covered) {
            showing.docs.remove(&doc);
            self.end_showing_if_done();
        }
    }

    /// The number also answers for lower ones that this server has not heard of, and one of those may be the order that
    /// gives up an unmet server. A later life must still find that void. Nor can a damaged copy show what it had.
    fn end_showing_if_done(&mut self) {
        let is_unsure =
            self.knowledge.losses.is_roster_old || !self.roster.unmet.is_empty() || !self.knowledge.damage.is_empty();
        if !self.own_entry().is_laptop() && is_unsure {
            return;
        }
        if let Some(showing) = self.knowledge.losses.showing.take_if(|showing| showing.docs.is_empty()) {
            let mut own = self.own_entry().clone();
            own.marks.shown = showing.loss;
            self.adopt(own);
            self.follow_roster();
        }
    }

    /// See [`Status::has_unstored_marks`](crate::Status::has_unstored_marks).
    pub(crate) fn has_unstored_marks(&self) -> bool {
        let (own, stored) = (self.own_entry(), self.gossip.stored_marks);
        let is_open = |it: &Member| it.is_provisionally_given_up() && stored.shown < it.marks.lost;
        !own.is_laptop()
            && own.state != MemberState::Left
            && ((self.roster.has_known && !stored.is_known)
                || own.backups().has_restored
                || self.roster.iter().any(|it| is_open(it)))
    }

    /// Whether a member that it may have saved a change with has lost data since this member last had its copies confirmed.
    pub(crate) fn may_hold_only_copies(&self, member: &Member) -> bool {
        member.state != MemberState::Left && self.losses_unshown_by(member).next().is_some()
    }

    /// Those losses, each as its number and its member.
    pub(crate) fn losses_unshown_by(&self, member: &Member) -> impl Iterator<Item = (u64, PeerId)> {
        let others = self.roster.iter().filter(|it| it.profile.machine != member.profile.machine);
        let others = others.filter(|it| !(it.is_laptop() && member.is_laptop()));
        others.filter(|other| other.marks.lost > member.marks.shown).map(|other| (other.marks.lost, other.id()))
    }

    /// The same for a laptop, about any server, and about the restart of one that it was with.
    pub(crate) fn is_awaited(&self, laptop: PeerId) -> bool {
        let is_late = |member: &Member| member.marks.shown < self.roster.latest_asked_of(laptop);
        self.knowledge.losses.is_unannounced || self.member(laptop).is_some_and(is_late)
    }

    /// The laptops that may have saved a change of one of these documents with a server that has lost it.
    pub(crate) fn awaited_laptops(&self, counts: impl Fn(DocId, &Summary) -> bool) -> Vec<PeerId> {
        let mut awaited = BTreeSet::new();
        for doc in self.agenda.census.documents(|kind| kind.role != CopyRole::Pinned && kind.has_pins) {
            let replica = &self.docs[&doc];
            let pins = pins_of(&self.roster, &replica.summary).chain(self.unreleased_pins(doc));
            awaited.extend(pins.filter(|laptop| self.is_awaited(*laptop) && counts(doc, &replica.summary)));
        }
        awaited.into_iter().collect()
    }
}
