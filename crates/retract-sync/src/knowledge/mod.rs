//! What this peer knows about its copies. Every claim is read from here, and silence is never taken for agreement.
//!
//! | Part | Says | Kept |
//! | --- | --- | --- |
//! | The document's [list](crate::holders) | Who may hold a saved change | In the document |
//! | A server's [`Word`] | "Up to this time, I have told you of every copy here that you are a home or a holder of" | Per server |
//! | `dues` | What it told of and is not here yet | While that lasts |
//! | `copy` | Whether a copy is whole, and has caught up | Per copy |
//! | `returning` | Whether it has heard the others since a sleep or a partition | Per copy in memory |
//! | `removals` | Whom a backlog that is on its way will shut out | While that lasts |
//! | `losses` | Who may hold the only copy of what a server has lost | In the roster |
//! | `saved` | Whether silent peers may hide a saved change of one document | Per request and link |
//! | `alarms` | The lost edits that no copy of their document can tell of | On every server's disk |
//! | `ends` | Which runs it has all of | On disk, as a version of each document |
//! | `strangers` | Who may have saved more, although the list does not lead to them | Not at all |
//! | `roll_call` | The same from the holder's side, at once and on disk | Per link |
//!
//! journal/evidence.md has the argument.

mod alarms;
mod copy;
mod dues;
mod ends;
mod losses;
mod removals;
mod returning;
mod roll_call;
mod saved;
mod strangers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use retract_text::Version;

use self::alarms::Alarms;
pub(crate) use self::alarms::Notices;
pub(crate) use self::copy::{Condition, CopyState};
pub(crate) use self::dues::Order;
use self::dues::{Due, Ledger};
use self::ends::Ends;
pub(crate) use self::losses::Verdict;
pub(crate) use self::removals::Readers;
pub(crate) use self::roll_call::{Calls, Lack};
pub(crate) use self::saved::{Round, Unmet};
use crate::catalog::CopyRole;
use crate::contacts::{DIALLED_MS, Reach};
use crate::holders::{self, Departures};
use crate::links::Link;
use crate::placement::Epoch;
use crate::replica::{Answer, Context, Damage};
use crate::wire::Stamp;
use crate::{DocId, Holder, MemberState, Node, PeerId, Time};

/// A copy that is in touch with a server has all that the server had this long ago.
const IN_TOUCH_MS: u64 = 2_000;
/// Longer than a heartbeat and its echo take over a slow link.
const OLD_NEWS_MS: u64 = 5_000;
/// The two clocks are not read at the same instant.
const LEAST_SLEEP_MS: u64 = 100;

/// Under the same ring as this peer's, a server has listed or announced all that it had for this peer at some time.
#[derive(Clone, Copy)]
struct Word {
    /// When the comparison that it rests on began.
    compared: Stamp,
    /// On this peer's clock, so it is old if the link is slow, however much is arriving.
    as_of_ms: u64,
}

/// A point in a peer's own time, to ask later whom it has heard from since.
#[derive(Clone, Copy, Debug)]
pub struct Moment(pub(crate) Stamp);

#[derive(Default)]
pub(crate) struct Knowledge {
    pub departures: Departures,
    pub losses: losses::Losses,
    words: BTreeMap<PeerId, Word>,
    dues: Ledger,
    ends: Ends,
    /// Copies that a server is not known to hold too, or to know of, so that its word shows nothing of them. Each has the
    /// time after which a comparison must have begun to show otherwise.
    pub unshared: BTreeMap<(DocId, PeerId), Stamp>,
    /// When those were last looked at.
    reviewed: Stamp,
    /// Documents that list this server, which has no copy and is no home.
    pub summons: BTreeSet<DocId>,
    /// On a laptop: the servers that have refused it a document, and have told it nothing of that since.
    refusals: BTreeSet<(DocId, PeerId)>,
    /// The present ring, and when it was made.
    epoch: Epoch,
    epoch_stamp: Stamp,
    /// How long the machine has slept, during which the steady clock stands still.
    slept_ms: u64,
    returned: Option<returning::Return>,
    removals: removals::Removals,
    /// Documents that the disk may hold more of than their summaries say.
    pub unread: Vec<DocId>,
    pub damage: BTreeMap<DocId, Damage>,
    pub alarms: Alarms,
    /// Copies that may have caught up unasked, and whether anything was heard since they were gathered.
    pub unchecked: VecDeque<DocId>,
    pub has_news: bool,
    /// The servers that wait for a receipt.
    callers: BTreeSet<PeerId>,
}

impl Knowledge {
    pub fn recover(blobs: &BTreeMap<String, Vec<u8>>) -> Self {
        Self {
            departures: Departures::recover(blobs.get(holders::BLOB)),
            ends: Ends::recover(blobs.get(ends::BLOB)),
            losses: losses::Losses::recover(blobs),
            alarms: Alarms::recover(blobs),
            ..Self::default()
        }
    }

    /// A clock that is set forward looks the same, and costs a moment's doubt.
    pub fn note_sleep(&mut self, slept_ms: u64) {
        self.slept_ms += if slept_ms >= LEAST_SLEEP_MS { slept_ms } else { 0 };
    }

    /// The clock that evidence ages by.
    pub fn elapsed_ms(&self, now: Time) -> u64 {
        now.steady_ms + self.slept_ms
    }

    /// This peer holds all of the document that the server had at `stamp`.
    pub fn note_answer(&mut self, doc: DocId, peer: PeerId, stamp: Stamp) {
        self.dues.settle(doc, peer, stamp);
        self.removals.remove(&(doc, peer));
    }

    /// Says whether that is news.
    pub fn note_refusal(&mut self, doc: DocId, peer: PeerId) -> bool {
        self.refusals.insert((doc, peer))
    }

    /// The server has told of its copy.
    pub fn end_refusal(&mut self, doc: DocId, peer: PeerId) {
        self.refusals.remove(&(doc, peer));
    }

    pub fn is_busy(&self) -> bool {
        !self.unchecked.is_empty() || !self.callers.is_empty() || self.departures.is_busy()
    }

    fn has_word_on_this_ring(&self, peer: PeerId) -> bool {
        self.words.get(&peer).is_some_and(|word| word.compared > self.epoch_stamp)
    }
}

impl Context<'_> {
    /// The copy is joining the digest for this server. What it has said so far leaves open whether it holds one itself.
    pub fn doubt_word(&mut self, peer: PeerId) {
        let (knowledge, is_heard) = (&mut *self.knowledge, self.links.open.contains_key(&peer));
        let has_told = knowledge.dues.servers_of(self.doc).any(|other| other == peer);
        if (is_heard || knowledge.words.contains_key(&peer))
            && (!has_told || knowledge.unshared.contains_key(&(self.doc, peer)))
        {
            knowledge.unshared.insert((self.doc, peer), self.clock.last());
        }
    }
}

impl Node {
    pub(crate) fn elapsed_ms(&self) -> u64 {
        self.knowledge.elapsed_ms(self.now)
    }

    // ---- Hearing ----

    /// Call it before the documents are placed on a new ring. Gives the time of the old one, if they differ.
    pub(crate) fn note_ring(&mut self) -> Option<Stamp> {
        if self.knowledge.epoch == self.ring.epoch() {
            return None;
        }
        let (stamp, knowledge) = (self.stamp(), &mut self.knowledge);
        knowledge.epoch = self.ring.epoch();
        let roster = &self.roster;
        knowledge.words.retain(|peer, _| roster.get(*peer).is_some_and(|member| member.state != MemberState::Left));
        Some(std::mem::replace(&mut knowledge.epoch_stamp, stamp))
    }

    pub(crate) fn take_word(&mut self, peer: PeerId, compared: Stamp, as_of_ms: u64) {
        let word = self.knowledge.words.entry(peer).or_insert(Word { compared: 0, as_of_ms });
        self.knowledge.has_news |= word.compared <= self.knowledge.epoch_stamp;
        *word = Word { compared, as_of_ms: as_of_ms.max(word.as_of_ms) };
    }

    /// A server has a version that this peer lacks.
    pub(crate) fn note_due(&mut self, doc: DocId, peer: PeerId, version: Version, order: Order) {
        let is_unbroken = self.links.open.get(&peer).is_some_and(|link| link.comparison.basis().is_some());
        let was_told = is_unbroken && !self.knowledge.unshared.contains_key(&(doc, peer));
        let whole_as_of_ms = self.knowledge.words.get(&peer).filter(|_| was_told).map(|word| word.as_of_ms);
        let due = Due { version, noted: self.stamp(), noted_ms: self.now.steady_ms, whole_as_of_ms };
        let mut dues = std::mem::take(&mut self.knowledge.dues);
        dues.note(doc, peer, due, order, |version| self.holds(doc, version));
        self.knowledge.dues = dues;
    }

    pub(crate) fn settle_unlisted_dues(&mut self, peer: PeerId, stamp: Stamp) {
        self.knowledge.dues.settle_unlisted(peer, stamp);
    }

    pub(crate) fn review_knowledge(&mut self) {
        for (doc, peer) in self.knowledge.dues.keys().collect::<Vec<_>>() {
            let has_left = self.member(peer).is_some_and(|member| member.state == MemberState::Left);
            let due = self.unmet_due(doc, peer).filter(|_| self.is_owed(doc) && !has_left);
            match due.map(|due| due.version.clone()) {
                None => self.knowledge.dues.remove(doc, peer),
                // The queue of pulls forgets what it has no room for.
                Some(version) if !self.agenda.lags.contains(doc, peer) => {
                    // It may be no neighbour, and may have lost its own reason to dial.
                    if !self.is_down(peer) {
                        self.want(peer);
                    }
                    self.context(doc).note_lag(peer, version, false)
                }
                Some(_) => {}
            }
        }
        self.review_unshared();
        self.knowledge.summons.retain(|doc| self.agenda.lags.has_any_of(*doc));
        self.knowledge.refusals.retain(|(doc, _)| self.docs.contains_key(doc));
        self.review_ends();
        self.review_removals();
        self.gather_unchecked();
    }

    /// A busy link would not be compared again for a long time.
    fn review_unshared(&mut self) {
        let (now, mut wanted) = (self.stamp(), BTreeSet::new());
        let before = std::mem::replace(&mut self.knowledge.reviewed, now);
        self.knowledge.unshared.retain(|(doc, peer), since| {
            let is_due = |link: &Link| *since < before && link.comparison.is_wanted_for(*since, self.now.steady_ms);
            let Some(replica) = self.docs.get(doc).filter(|it| it.servers().contains(peer)) else { return false };
            wanted.extend((replica.is_in_digests() && self.links.open.get(peer).is_some_and(is_due)).then_some(*peer));
            true
        });
        wanted.into_iter().for_each(|peer| self.ask_to_compare(peer));
    }

    fn is_owed(&self, doc: DocId) -> bool {
        match self.docs.get(&doc).filter(|replica| replica.is_created()) {
            Some(replica) => replica.role != CopyRole::Guest,
            None => self.may_belong_here(doc),
        }
    }

    // ---- Reading ----

    /// A server that knows no other machine may have a roster from before they joined.
    pub(crate) fn has_found_its_cluster(&self) -> bool {
        let has_company = self.ring.has_machine_besides(&self.profile().machine);
        self.is_ready() && (has_company || !(self.expects_company() || self.waits_to_be_dialled()))
    }

    /// It has just started and knows no other machine, but its disk may be from before the others joined.
    pub(crate) fn waits_to_be_dialled(&self) -> bool {
        self.is_ready()
            && self.now.steady_ms - self.started_ms < DIALLED_MS
            && !self.ring.has_machine_besides(&self.profile().machine)
    }

    /// Every summary says what the disk holds, so this peer can give its word.
    pub(crate) fn has_read_its_disk(&mut self) -> bool {
        let docs = &self.docs;
        let is_read = |doc: &mut DocId| docs.get(doc).is_none_or(|it| !it.summary_is_old || it.needs_upgrade());
        while self.knowledge.unread.pop_if(is_read).is_some() {}
        self.knowledge.unread.is_empty()
    }

    pub(crate) fn is_down(&self, peer: PeerId) -> bool {
        self.member(peer).is_some_and(|member| member.down)
    }

    pub(crate) fn count_machines(&self, peers: &[PeerId]) -> usize {
        let machine = |peer: &PeerId| self.member(*peer).map(|member| &member.profile.machine);
        peers.iter().map(machine).collect::<BTreeSet<_>>().len()
    }

    fn unmet_due(&self, doc: DocId, peer: PeerId) -> Option<&Due> {
        self.knowledge.dues.unmet(doc, peer, |version| self.holds(doc, version))
    }

    /// In the order of the documents.
    fn unmet_dues(&self) -> impl Iterator<Item = (DocId, PeerId, &Due)> {
        self.knowledge.dues.keys().filter_map(|(doc, peer)| Some((doc, peer, self.unmet_due(doc, peer)?)))
    }

    /// How many documents are known to lack something, and for how long the worst has. What a server had when it
    /// went down cannot be fetched, and that server is named already.
    pub(crate) fn known_lag(&self) -> (u64, u64) {
        let mut behind = BTreeSet::new();
        let owed = self.unmet_dues().filter(|(doc, peer, _)| self.is_owed(*doc) && !self.is_down(*peer));
        let lag_ms = owed.map(|(doc, _, due)| (behind.insert(doc), self.now.steady_ms - due.noted_ms).1).max();
        (behind.len() as u64, lag_ms.unwrap_or(0))
    }

    pub(crate) fn shares_its_ring_with_all_neighbours(&self) -> bool {
        let is_server = |peer: &PeerId| self.member(*peer).is_some_and(|member| !member.is_laptop());
        self.neighbours().into_iter().filter(is_server).all(|peer| self.knowledge.has_word_on_this_ring(peer))
    }

    /// Copies may be on their way here.
    pub(crate) fn is_filling(&self) -> bool {
        let is_unheard = |peer: &PeerId| self.links.is_server(*peer) && !self.knowledge.has_word_on_this_ring(*peer);
        self.neighbours().iter().any(is_unheard)
            || self.unmet_dues().any(|(doc, ..)| self.summary(doc).is_none() && self.is_owed(doc))
    }

    /// All that may be known to lag, some of them twice.
    pub(crate) fn documents_with_dues(&self) -> impl Iterator<Item = DocId> {
        self.knowledge.dues.keys().map(|(doc, _)| doc)
    }

    pub(crate) fn is_known_to_lag(&self, doc: DocId) -> bool {
        self.knowledge.dues.servers_of(doc).any(|peer| self.unmet_due(doc, peer).is_some() && !self.is_down(peer))
    }

    /// Other servers in reach that have more of the document, or guests' copies that they have yet to list. The list
    /// does not lead to them, so nothing that is saved depends on them.
    pub(crate) fn volunteers(&self, doc: DocId) -> Vec<PeerId> {
        let links = self.links.open.iter().filter(|(_, link)| link.is_server());
        let is_unlisted = |link: &Link| link.last_beat.has_extras && link.comparison.basis().is_none();
        // A holder whose disk has failed takes nothing that they hand on.
        let replica = &self.docs[&doc];
        let is_stranded = replica.role == CopyRole::Guest && !replica.servers().iter().any(|it| self.is_healthy(*it));
        let offering =
            links.filter(|(peer, link)| is_stranded || is_unlisted(link) || self.unmet_due(doc, **peer).is_some());
        offering.map(|(peer, _)| *peer).collect()
    }

    /// Only what a server, or with `None` any server, says after this counts for the copy. What one that is not
    /// listed has said lasts as long as the ring does.
    pub(crate) fn doubted_until(&self, doc: DocId, peer: Option<PeerId>) -> Stamp {
        let (replica, ring) = (&self.docs[&doc], self.knowledge.epoch_stamp);
        let doubted = replica.state.doubted.unwrap_or(ring);
        if peer.is_some_and(|peer| replica.servers().contains(&peer)) { doubted } else { doubted.max(ring) }
    }

    /// The latest time at which the server is known to have had no more of the document than this peer has now.
    pub(crate) fn whole_as_of_ms(&self, doc: DocId, peer: PeerId) -> Option<u64> {
        let (replica, after) = (&self.docs[&doc], self.doubted_until(doc, Some(peer)));
        let answer = self.answer_of(doc, peer).filter(|answer| answer.stamp > after).map(|answer| answer.asked_ms);
        // Servers tell a guest nothing unasked, and one that is not listed tells only the homes.
        let is_told = (replica.role == CopyRole::Home
            || (replica.role != CopyRole::Guest && replica.servers().contains(&peer)))
            && !replica.standing.has_left
            && replica.state.is_whole()
            && !self.knowledge.unshared.contains_key(&(doc, peer));
        let word = self.knowledge.words.get(&peer).filter(|word| is_told && word.compared > after);
        let by_word = word.and_then(|word| match self.unmet_due(doc, peer) {
            Some(due) => due.whole_as_of_ms.map(|as_of_ms| as_of_ms.min(word.as_of_ms)),
            None => Some(word.as_of_ms),
        });
        answer.max(by_word).filter(|_| !self.knowledge.refusals.contains(&(doc, peer)))
    }

    /// The copy has all that the server had when last heard from, however long ago that was.
    pub(crate) fn has_all_of(&self, doc: DocId, peer: PeerId) -> bool {
        self.whole_as_of_ms(doc, peer).is_some() && self.unmet_due(doc, peer).is_none()
    }

    pub(crate) fn answer_of(&self, doc: DocId, peer: PeerId) -> Option<&Answer> {
        let answer = self.loaded(doc)?.answers.get(&peer)?;
        (!self.knowledge.refusals.contains(&(doc, peer)) && !self.is_hollow(doc, peer, answer)).then_some(answer)
    }

    /// It is from a holder that has left since the copy here last heard, and no longer has what it held.
    pub(crate) fn is_hollow(&self, doc: DocId, peer: PeerId, answer: &Answer) -> bool {
        answer.has_left && self.docs[&doc].listed(&self.roster).any(|listed| listed == peer)
    }

    /// For a heartbeat to the server.
    pub(crate) fn is_behind(&self, peer: PeerId) -> bool {
        let word = self.knowledge.words.get(&peer).map(|word| word.as_of_ms);
        let mut dues = self.knowledge.dues.keys().filter(|(_, from)| *from == peer);
        let is_late = |due: &Due| !self.is_recent(due.whole_as_of_ms);
        !self.is_recent(word) || dues.any(|(doc, _)| self.unmet_due(doc, peer).is_some_and(is_late))
    }

    fn is_recent(&self, as_of_ms: Option<u64>) -> bool {
        as_of_ms.is_some_and(|as_of_ms| self.elapsed_ms() - as_of_ms < IN_TOUCH_MS)
    }

    /// The copy has every change that this possible holder had saved two seconds ago.
    pub(crate) fn is_in_touch(&self, doc: DocId, peer: PeerId) -> bool {
        let replica = &self.docs[&doc];
        if replica.servers().contains(&peer) {
            let as_of_ms = self.whole_as_of_ms(doc, peer).max(replica.state.made_ms);
            return self.reach(peer) != Reach::Unreachable && self.is_recent(as_of_ms);
        }
        let is_lagging = self.unmet_due(doc, peer).is_some_and(|due| !self.is_recent(due.whole_as_of_ms));
        self.is_recent(replica.state.made_ms) || (self.whole_as_of_ms(doc, peer).is_some() && !is_lagging)
    }

    /// The homes, then the pins, then any other server that may have saved changes which the copy here lacks.
    pub fn replicas(&mut self, now: Time, doc: DocId) -> Vec<Holder> {
        self.enter(now);
        let copy = self.docs.get(&doc).filter(|replica| replica.is_created());
        let mut holders = self.placement(doc);
        for holder in holders.iter_mut().filter(|holder| !holder.pinned && holder.peer != self.me) {
            holder.in_touch = copy.is_some() && self.is_in_touch(doc, holder.peer);
        }
        for pin in holders.iter_mut().filter(|holder| holder.pinned && holder.peer != self.me) {
            pin.in_touch &= !self.is_awaited(pin.peer);
        }
        let barred = self.unreleased_pins(doc).filter(|laptop| self.is_awaited(*laptop));
        holders.extend(barred.map(|peer| Holder { peer, pinned: true, in_touch: false }));
        let is_stranger = |peer: &PeerId| self.member(*peer).is_none();
        if !self.has_found_its_cluster() || copy.is_some_and(|copy| copy.servers().iter().any(is_stranger)) {
            // It cannot name those that it is out of touch with.
            holders.iter_mut().for_each(|holder| holder.in_touch = false);
        }
        let Some(copy) = copy else { return holders };
        // A laptop that is offline would otherwise name the whole cluster.
        if copy.role == CopyRole::Home || holders.iter().any(|holder| holder.in_touch && holder.peer != self.me) {
            let mut others = BTreeSet::from_iter(self.possible_holders(doc));
            others.extend(self.knowledge.dues.servers_of(doc).filter(|peer| self.unmet_due(doc, *peer).is_some()));
            others.retain(|peer| !copy.homes().contains(peer) && !self.is_in_touch(doc, *peer));
            holders.extend(others.into_iter().map(|peer| Holder { peer, pinned: false, in_touch: false }));
        }
        holders
    }

    pub fn moment(&mut self) -> Moment {
        Moment(self.stamp())
    }

    /// The servers that hold a document which is open here, or once did. A sweep that missed some of them may have missed its work.
    pub fn servers_holding(&self, doc: DocId) -> Vec<PeerId> {
        let others = if self.docs.contains_key(&doc) { self.possible_holders(doc) } else { Vec::new() };
        let former = self.loaded(doc).into_iter().flat_map(|it| holders::all_stages(&it.document)).map(|it| it.peer);
        let all = others.into_iter().chain(former).chain((!self.own_entry().is_laptop()).then_some(self.me));
        BTreeSet::from_iter(all).into_iter().collect()
    }

    /// It is a server of this cluster that has never lost data, so it has kept or handed on all the work that began there.
    pub fn has_lost_nothing(&self, peer: PeerId) -> bool {
        self.member(peer).is_some_and(|member| member.marks.lost == 0)
    }

    /// The servers that may hold a change saved before `since` which the open copy here lacks.
    pub fn unheard(&self, doc: DocId, since: Moment) -> Vec<PeerId> {
        let has_answered = |peer: &PeerId| self.answer_of(doc, *peer).is_some_and(|answer| answer.stamp > since.0);
        let mut peers = if self.docs.contains_key(&doc) { self.possible_holders(doc) } else { Vec::new() };
        peers.retain(|peer| !has_answered(peer));
        peers
    }

    /// Whether no other machine, not even a laptop, has said what it holds of a document `since` then.
    pub fn has_heard_no_machine(&self, doc: DocId, since: Moment) -> bool {
        let answers = self.loaded(doc).into_iter().flat_map(|loaded| &loaded.answers);
        let heard = answers.filter(|(_, answer)| answer.stamp > since.0).map(|(peer, _)| *peer);
        self.count_machines(&Vec::from_iter(heard.chain([self.me]))) == 1
    }

    /// What arrives from the peer was sent many seconds ago, as behind a thin link whose queue has grown.
    pub(crate) fn hears_only_old_news(&self, peer: PeerId) -> bool {
        let sent_ms = self.links.open.get(&peer).and_then(|link| link.last_beat.echo_ms);
        sent_ms.is_some_and(|sent_ms| self.elapsed_ms().saturating_sub(sent_ms) >= OLD_NEWS_MS)
    }
}
