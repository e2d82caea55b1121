//! Anti-entropy: finding out which documents a neighbour has more of.
//!
//! A heartbeat carries one digest of all that two peers share. If the digests differ, the peer sends its digest in
//! 64 parts and gets back the versions in the parts that differ. Each end does this for itself, and only ever pulls.
//! A long answer comes in stretches of IDs, each of which says what the whole would have said at that moment.
//!
//! From such a comparison on, a neighbour announces every change, and does so before each heartbeat. So as long as no
//! frame is lost and both stay on one ring, each heartbeat renews the neighbour's word. See `knowledge`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};

use retract_text::Version;

use crate::catalog::CopyRole;
use crate::knowledge::Order;
use crate::replica::Replica;
use crate::wire::{Beat, DocMessage, Held, Listed, Message, Stamp, Vouch};
use crate::{DocId, Node, PeerId};

const BUCKETS: usize = 64;
/// Busy neighbours' digests always differ, and `Have` keeps them in step. They still compare this often.
const BUSY_COMPARE_MS: u64 = 30_000;
/// And this often, while one has a new copy of which the other has said nothing.
const ASKED_COMPARE_MS: u64 = 2_000;

fn bucket(doc: DocId) -> usize {
    doc.scrambled() as usize % BUCKETS
}

/// A copy's part in comparisons.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    /// It has no version to tell of.
    Nothing,
    /// A replica's whole copy, which adds this to the digest of each of the others.
    Digested(u64),
    /// A server's guest or partial copy. No home has its like, so it is in every listing for them and in no digest.
    Extra,
}

struct Digest {
    buckets: [u64; BUCKETS],
    docs: usize,
    extras: usize,
}

/// For each neighbour, the XOR of the fingerprints of the documents shared with it.
#[derive(Default)]
pub(crate) struct Digests(BTreeMap<PeerId, Box<Digest>>);

impl Digests {
    pub fn replace(&mut self, doc: DocId, peers: &[PeerId], old: Part, new: Part) {
        let fingerprint = |part| if let Part::Digested(fingerprint) = part { fingerprint } else { 0 };
        for peer in peers.iter().filter(|_| old != new) {
            let empty = || Box::new(Digest { buckets: [0; BUCKETS], docs: 0, extras: 0 });
            let digest = self.0.entry(*peer).or_insert_with(empty);
            digest.buckets[bucket(doc)] ^= fingerprint(old) ^ fingerprint(new);
            digest.docs = digest.docs + usize::from(new != Part::Nothing) - usize::from(old != Part::Nothing);
            digest.extras = digest.extras + usize::from(new == Part::Extra) - usize::from(old == Part::Extra);
            if digest.docs == 0 {
                self.0.remove(peer);
            }
        }
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.0.keys().copied()
    }

    pub fn shares_with(&self, peer: PeerId) -> bool {
        self.0.contains_key(&peer)
    }

    pub fn has_extras_for(&self, peer: PeerId) -> bool {
        self.0.get(&peer).is_some_and(|digest| digest.extras > 0)
    }

    fn buckets(&self, peer: PeerId) -> [u64; BUCKETS] {
        self.0.get(&peer).map_or([0; BUCKETS], |digest| digest.buckets)
    }

    pub fn total(&self, peer: PeerId) -> u64 {
        self.buckets(peer).iter().fold(0, |total, bucket| total ^ bucket)
    }
}

/// The state of anti-entropy on one link.
#[derive(Default)]
pub(crate) struct Comparison {
    /// Since `unbroken_since`, the link has lost no frame and neither roster has changed.
    pub trusted: bool,
    unbroken_since: Stamp,
    /// When the last comparison to be completed was begun, and when it ended.
    compared: Stamp,
    compared_ms: u64,
    /// The answer to the last question cannot come before this.
    answer_due_ms: u64,
    own_digest_at_last_beat: u64,
    /// When the last heartbeat was sent by the far end's clock, and when it arrived by this one's.
    last_beat_ms: Option<(u64, u64)>,
    /// The far end's question that is being answered, and its latest since.
    answering: VecDeque<Answering>,
    arriving: Arriving,
}

struct Answering {
    stamp: Stamp,
    asked_ms: u64,
    theirs: Vec<u64>,
    after: Option<DocId>,
    /// That of every stretch so far.
    is_word: bool,
}

/// The stretches of the latest long answer that have come.
#[derive(Default)]
struct Arriving {
    stamp: Stamp,
    /// Where each begins and ends. A repeated question is answered twice, and perhaps cut in other places.
    stretches: BTreeMap<Option<DocId>, Option<DocId>>,
}

impl Arriving {
    /// Says whether the answer is whole with this stretch.
    fn add(&mut self, stamp: Stamp, after: Option<DocId>, through: Option<DocId>) -> bool {
        if after.or(through).is_none() || stamp < self.stamp {
            return after.or(through).is_none();
        } else if stamp > self.stamp {
            *self = Self { stamp, ..Self::default() };
        }
        self.stretches.entry(after).or_insert(through);
        while let Some(&Some(end)) = self.stretches.get(&None)
            && let Some(further) = self.stretches.remove(&Some(end))
        {
            self.stretches.insert(None, further);
        }
        self.stretches.get(&None) == Some(&None)
    }
}

impl Comparison {
    /// Has the next heartbeat lead to a comparison, however busy the link is.
    pub fn start_over(&mut self) {
        self.trusted = false;
    }

    /// The comparison since which `Have` is enough, if there is one.
    pub fn basis(&self) -> Option<Stamp> {
        (self.trusted && self.compared >= self.unbroken_since).then_some(self.compared)
    }

    /// Whether a copy that joined the digests at `stamp` has yet to be compared, and it is not too soon for that.
    pub fn is_wanted_for(&self, stamp: Stamp, now_ms: u64) -> bool {
        self.compared < stamp && now_ms - self.compared_ms >= ASKED_COMPARE_MS
    }

    fn begin(&mut self, stamp: Stamp) {
        if !std::mem::replace(&mut self.trusted, true) {
            self.unbroken_since = stamp;
        }
    }

    /// The far end's clock reads at least this by now.
    pub fn echo_ms(&self, now_ms: u64) -> Option<u64> {
        self.last_beat_ms.map(|(sent_ms, arrived_ms)| sent_ms.saturating_add(now_ms - arrived_ms))
    }
}

impl Replica {
    pub fn is_in_digests(&self) -> bool {
        matches!(self.part, Part::Digested(_))
    }

    fn is_digested_for(&self, peer: PeerId) -> bool {
        self.is_in_digests() && self.others.contains(&peer)
    }

    pub fn held(&self) -> Held {
        // Nobody corrects a guest's list, so guests that summoned each other would never all be rid of their copies.
        let former_homes =
            if self.is_in_digests() { self.servers()[self.homes().len()..].to_vec() } else { Vec::new() };
        let version = self.summary.version.clone();
        let (has_left, is_leaving) = (self.standing.has_left, self.role == CopyRole::Leaving);
        Held { version, is_whole: self.state.is_whole(), has_left, is_leaving, former_homes }
    }
}

impl Node {
    pub(crate) fn doubt_all_links(&mut self) {
        for link in self.links.open.values_mut() {
            link.comparison.start_over();
        }
        self.beat_soon();
    }

    pub(crate) fn vouch(&mut self) -> Vouch {
        Vouch { epoch: self.ring.epoch(), is_word: self.has_read_its_disk() }
    }

    pub(crate) fn compare_digests(&mut self, from: PeerId, previous: Beat, beat: Beat) {
        let (own, stamp, now_ms) = (self.digests.total(from), self.stamp(), self.now.steady_ms);
        let same_ring = beat.vouch.epoch == self.ring.epoch();
        // An old digest can match although the far end has since told of more.
        let Some(link) = self.links.open.get_mut(&from).filter(|link| !link.is_overtaken) else { return };
        let comparison = &mut link.comparison;
        let quiet =
            std::mem::replace(&mut comparison.own_digest_at_last_beat, own) == own && previous.docs == beat.docs;
        comparison.trusted &= previous.roster == beat.roster && same_ring;
        comparison.last_beat_ms = Some((beat.sent_ms, now_ms));
        let (is_new, overdue) = (comparison.basis().is_none(), now_ms - comparison.compared_ms >= BUSY_COMPARE_MS);
        // Only a listing shows the extras, or dates a word before any heartbeat has been echoed.
        let needs_listing = is_new && same_ring && (beat.has_extras || beat.echo_ms.is_none());
        let is_asked = comparison.trusted && now_ms < comparison.answer_due_ms;
        if own == beat.docs && same_ring && is_new && !needs_listing {
            comparison.begin(stamp);
            self.end_comparison(from, stamp, beat.vouch);
        } else if !is_asked && (needs_listing || (own != beat.docs && (is_new || quiet || overdue))) {
            self.ask_to_compare(from);
        }
        if own == beat.docs {
            self.note_compared(from, stamp);
            self.forget_refused_work(from);
        }
        if let Some(sent_ms) = beat.echo_ms {
            self.renew_word(from, beat.vouch, sent_ms);
        }
    }

    /// This peer has all that the laptop has, so another server has taken whatever was refused here.
    fn forget_refused_work(&mut self, peer: PeerId) {
        let Some(link) = self.links.open.get_mut(&peer) else { return };
        link.refused.retain(|doc, _| !self.docs.get(doc).is_some_and(|replica| replica.is_digested_for(peer)));
    }

    pub(crate) fn ask_to_compare(&mut self, peer: PeerId) {
        let (stamp, sent_ms) = (self.stamp(), self.elapsed_ms());
        if let Some(link) = self.links.open.get_mut(&peer).filter(|_| self.disk.failure.is_none()) {
            link.comparison.begin(stamp);
            link.comparison.answer_due_ms =
                self.now.steady_ms + link.round_trip_ms.unwrap_or(u64::MAX).min(link.delay_ms);
            self.links.send(peer, &Message::Compare { stamp, sent_ms, buckets: self.digests.buckets(peer).to_vec() });
        }
    }

    pub(crate) fn on_compare(&mut self, from: PeerId, stamp: Stamp, asked_ms: u64, theirs: Vec<u64>) {
        let Some(answering) = self.links.open.get_mut(&from).map(|link| &mut link.comparison.answering) else { return };
        answering.truncate(1);
        answering.push_back(Answering { stamp, asked_ms, theirs, after: None, is_word: true });
        self.list_stretch(from);
    }

    pub(crate) fn go_on_listing(&mut self) {
        let asking =
            self.links.open.iter().filter_map(|(peer, it)| Some((it.comparison.answering.front()?.after, *peer)));
        if let Some((_, furthest)) = asking.max() {
            self.list_stretch(furthest);
            self.resume_soon();
        }
    }

    fn list_stretch(&mut self, to: PeerId) {
        let Some(asked) = self.links.open.get_mut(&to).and_then(|it| it.comparison.answering.pop_front()) else {
            return;
        };
        self.refresh_summaries();
        let (Answering { stamp, asked_ms, theirs, after, is_word }, mine) = (asked, self.digests.buckets(to));
        let differing =
            (0..BUCKETS).filter(|at| theirs.get(*at) != Some(&mine[*at])).fold(0, |bits, at| bits | 1 << at);
        let is_listed = |doc: DocId, replica: &Replica| {
            (differing >> bucket(doc) & 1 == 1 && replica.is_digested_for(to))
                || (replica.part == Part::Extra && replica.homes().contains(&to))
        };
        let (mut docs, mut through) = (Vec::new(), None);
        if differing != 0 || self.digests.has_extras_for(to) {
            let mut rest = self.docs.range((after.map_or(Unbounded, Excluded), Unbounded));
            let stretch = rest.by_ref().take(self.tuning.walk_documents).inspect(|(doc, _)| through = Some(**doc));
            docs.extend(stretch.filter(|(doc, it)| is_listed(**doc, it)).map(|(doc, it)| (*doc, it.held())));
            through = rest.next().and(through);
        }
        let mut vouch = self.vouch();
        vouch.is_word &= is_word;
        self.links.send(to, &Message::Listing(Listed { stamp, asked_ms, vouch, after, through, differing, docs }));
        if let Some(link) = self.links.open.get_mut(&to).filter(|_| through.is_some()) {
            link.comparison.answering.push_front(Answering {
                stamp,
                asked_ms,
                theirs,
                after: through,
                is_word: vouch.is_word,
            });
            self.resume_soon();
        }
    }

    pub(crate) fn on_listing(&mut self, from: PeerId, listed: Listed) {
        let Listed { stamp, asked_ms, vouch, after, through, differing, docs } = listed;
        if through.is_some() && through <= after {
            return;
        }
        // A holder that has no copy may have left, or a laptop may have lost its own unpinning after a home had it.
        let mut left_out = Vec::new();
        if differing != 0 && self.links.is_server(from) {
            let is_left_out = |doc: &DocId| docs.binary_search_by_key(doc, |(doc, _)| *doc).is_err();
            let stretch = self.docs.range((after.map_or(Unbounded, Excluded), through.map_or(Unbounded, Included)));
            let shared = stretch.filter(|(doc, it)| differing >> bucket(**doc) & 1 == 1 && it.is_digested_for(from));
            left_out.extend(shared.map(|(doc, _)| *doc).filter(is_left_out));
        }
        left_out.extend(docs.iter().filter(|(_, held)| held.has_left).map(|(doc, _)| *doc));
        for (doc, held) in docs {
            if self.link_may_write(from, doc) {
                self.on_have(from, doc, held, Order::Unknown);
            }
        }
        for doc in left_out {
            let since = self.knowledge.unshared.entry((doc, from)).or_default();
            *since = stamp.max(*since);
            // No home would send it anything again.
            if self.own_entry().is_laptop() {
                let asked = self.stamp();
                self.consult(doc, from, asked);
            }
        }
        let Some(comparison) = self.links.open.get_mut(&from).map(|link| &mut link.comparison) else { return };
        comparison.trusted &= vouch.epoch == self.ring.epoch();
        let is_unbroken = comparison.trusted && stamp >= comparison.unbroken_since;
        if !self.clock.has_made(stamp) || !comparison.arriving.add(stamp, after, through) {
            return;
        }
        self.note_compared(from, stamp);
        if is_unbroken {
            self.end_comparison(from, stamp, vouch);
            self.renew_word(from, vouch, asked_ms);
        }
    }

    /// A comparison shows nothing of a copy that was not in this peer's digest when it began.
    fn note_compared(&mut self, peer: PeerId, began: Stamp) {
        let is_digested = |doc| self.docs.get(&doc).is_some_and(Replica::is_in_digests);
        self.knowledge.unshared.retain(|(doc, home), since| *home != peer || *since >= began || !is_digested(*doc));
    }

    fn end_comparison(&mut self, peer: PeerId, stamp: Stamp, vouch: Vouch) {
        let Some(comparison) = self.links.open.get_mut(&peer).map(|link| &mut link.comparison) else { return };
        (comparison.compared, comparison.compared_ms) = (comparison.compared.max(stamp), self.now.steady_ms);
        // A server that has yet to read its disk may still have what it leaves out.
        if vouch.is_word {
            self.settle_unlisted_dues(peer, stamp);
        }
        self.give_receipts_to(peer);
    }

    fn renew_word(&mut self, peer: PeerId, vouch: Vouch, as_of_ms: u64) {
        let link = self.links.open.get(&peer).filter(|link| link.is_server() && vouch.is_word);
        if let Some(compared) = link.and_then(|link| link.comparison.basis()) {
            self.take_word(peer, compared, as_of_ms.min(self.elapsed_ms()));
        }
    }

    /// A peer says what it holds.
    pub(crate) fn on_have(&mut self, from: PeerId, doc: DocId, held: Held, order: Order) {
        let (Held { version, is_whole, has_left, is_leaving, former_homes }, is_server) =
            (held, self.links.is_server(from));
        let is_held = self.holds(doc, &version);
        if is_server && !self.docs.contains_key(&doc) && former_homes.contains(&self.me) {
            self.knowledge.summons.insert(doc);
        }
        // It takes itself for a holder, as on an old disk, and would wait for news that nobody owes it.
        let unlisting = self.docs.get(&doc).filter(|it| it.is_in_digests() && !it.servers().contains(&from));
        if let Some(replica) = unlisting.filter(|it| is_server && is_leaving && it.role == CopyRole::Home) {
            self.links.tell(from, doc, DocMessage::Have(replica.held()));
        }
        if has_left {
            self.knowledge.unshared.insert((doc, from), 0);
            return;
        }
        let order =
            if self.links.open.get(&from).is_some_and(|link| link.is_overtaken) { Order::Unknown } else { order };
        if is_server && !is_held {
            self.note_due(doc, from, Version::clone(&version), order);
        }
        // Only now, since the due must not rest on a word that left the document out.
        self.knowledge.unshared.remove(&(doc, from));
        self.knowledge.end_refusal(doc, from);
        if !is_held {
            return self.context(doc).note_lag(from, version, false);
        }
        if order == Order::Newest {
            self.knowledge.note_answer(doc, from, Stamp::MAX);
        }
        if is_server && is_whole && !self.docs[&doc].state.is_whole() && !self.docs[&doc].is_unlisted(&self.roster) {
            self.with(doc, Replica::note_whole);
        }
    }
}
