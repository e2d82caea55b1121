//! The memory that work for no client may take: documents that are loaded to be sent or brought up to date, and the
//! copies that workers save or merge. Each kind has its share of the budget. One document that is larger than
//! the share fits beside it, however large, so that it holds up no other while it travels to a slow peer. It gives
//! way to another as large, unless that is for a peer which has had to give way itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use crate::replica::{Context, Haste, Replica};
use crate::{DocId, Node, PeerId, Tuning};

/// A document that takes less is weighed by its text while it is not in memory.
const HEAVY_BYTES: usize = 256 << 10;

/// Why a document is in memory. Fetching waits for other peers' serving, so the two never wait for the same room.
#[derive(Clone, Copy)]
pub(crate) enum Errand {
    Serving,
    Fetching,
    /// Finding out what the disk holds, which waits for nobody.
    Examining,
}

impl Errand {
    pub const ALL: [Self; 3] = [Self::Serving, Self::Fetching, Self::Examining];
}

/// The room for a worker's copies, until it is dropped.
pub(crate) type Lease = Arc<usize>;

/// The documents on one kind of errand, each with the peer concerned and its bytes.
#[derive(Default)]
struct Taken {
    docs: BTreeMap<DocId, (PeerId, usize)>,
    bytes: usize,
}

impl Taken {
    fn insert(&mut self, doc: DocId, peer: PeerId, bytes: usize) {
        self.bytes = self.bytes + bytes - self.docs.insert(doc, (peer, bytes)).map_or(0, |(_, old)| old);
    }

    fn has_room(&self, peer: PeerId, bytes: usize, share: usize) -> bool {
        if self.bytes + bytes <= share {
            return true;
        }
        let outsize = self.docs.values().map(|(_, bytes)| *bytes).max().filter(|largest| *largest > share);
        let shared = self.bytes - outsize.unwrap_or(0) + bytes;
        // A slow peer must not hold up all the others.
        let is_first = || self.docs.values().all(|(other, _)| *other != peer);
        if bytes > share { outsize.is_none() } else { shared <= share || (shared <= 2 * share && is_first()) }
    }
}

#[derive(Default)]
pub(crate) struct Room {
    /// What the heavy documents took when they were last in memory.
    weights: BTreeMap<DocId, usize>,
    /// What a copy that has yet to arrive is taken to weigh: the most of those that were fetched lately.
    guess: Option<usize>,
    errands: [Taken; Errand::ALL.len()],
    /// Documents that other peers have asked for, which wait to be loaded.
    waiting: VecDeque<(DocId, PeerId)>,
    /// The slow peers whose answers were ended to make room, until nothing is being served.
    overtaken: BTreeSet<PeerId>,
    leases: Vec<Weak<usize>>,
}

impl Room {
    pub fn is_admitted(&self, doc: DocId) -> bool {
        self.errands.iter().any(|taken| taken.docs.contains_key(&doc))
    }

    pub fn note_weight(&mut self, doc: DocId, bytes: usize) {
        if bytes >= HEAVY_BYTES {
            self.weights.insert(doc, bytes);
        } else {
            self.weights.remove(&doc);
        }
        if self.errands[Errand::Fetching as usize].docs.contains_key(&doc) {
            self.guess = Some(bytes.max(self.guess.unwrap_or(0) / 2));
        }
        for taken in &mut self.errands {
            if let Some(&(peer, _)) = taken.docs.get(&doc) {
                taken.insert(doc, peer, bytes);
            }
        }
    }
}

fn share_bytes(tuning: &Tuning) -> usize {
    (tuning.memory_budget_bytes / 4).max(16 * tuning.slice_bytes)
}

impl Context<'_> {
    fn errand_bytes(&self, replica: Option<&Replica>) -> usize {
        let guess = || self.agenda.residency.room.guess.unwrap_or(share_bytes(self.tuning) / 4);
        replica.filter(|it| it.is_created() || it.summary_is_old).map_or_else(guess, |replica| replica.weight(self))
    }

    /// `None` while other workers' copies leave no room.
    pub fn lease(&mut self, bytes: usize) -> Option<Lease> {
        let leases = &mut self.agenda.residency.room.leases;
        leases.retain(|lease| lease.strong_count() > 0);
        let taken: usize = leases.iter().filter_map(Weak::upgrade).map(|bytes| *bytes).sum();
        let lease = (leases.is_empty() || taken + bytes <= 2 * share_bytes(self.tuning)).then(|| Arc::new(bytes))?;
        leases.push(Arc::downgrade(&lease));
        Some(lease)
    }
}

impl Replica {
    /// About what it takes in memory, or would.
    pub fn weight(&self, cx: &Context) -> usize {
        let known = || cx.agenda.residency.room.weights.get(&cx.doc).copied().unwrap_or(0);
        let unloaded = || known().max(2 * self.summary.chars as usize);
        self.loaded().map_or_else(unloaded, |loaded| loaded.document.memory_bytes())
    }

    /// Whether it is in memory, or on its way there, for no client and with an end in sight.
    fn is_on_errand(&self, cx: &Context) -> bool {
        let Some(loaded) = self.loaded() else { return self.is_loading() };
        let is_used = loaded.used_ms.is_some() || self.is_watched() || !loaded.waiters.is_empty();
        !is_used && cx.disk.failure.is_none() && (self.is_sound() || self.is_fetching())
    }
}

impl Node {
    /// Such a document waits only for another like it, so those behind it may go first. A guess does not count,
    /// since it is the same for all of them.
    pub(crate) fn is_outsize(&mut self, doc: DocId) -> bool {
        let share = share_bytes(&self.tuning);
        self.with(doc, |replica, cx| replica.weight(cx) > share) == Some(true)
    }

    /// Says whether the document may be loaded for an errand with `peer`, and if so counts it.
    pub(crate) fn admit(&mut self, errand: Errand, doc: DocId, peer: PeerId) -> bool {
        if self.loaded(doc).is_some() {
            return true;
        }
        let known = self.with(doc, |replica, cx| cx.errand_bytes(Some(replica)));
        let (bytes, share) = (known.unwrap_or_else(|| self.context(doc).errand_bytes(None)), share_bytes(&self.tuning));
        if self.agenda.residency.room.errands[errand as usize].bytes + bytes > share {
            self.end_errands(errand, true);
        }
        let taken = &mut self.agenda.residency.room.errands[errand as usize];
        let fits = taken.has_room(peer, bytes, share);
        if fits {
            taken.insert(doc, peer, bytes);
        }
        fits
    }

    /// Lets the outsize document that is being served leave memory, if only slow peers keep it there.
    fn overtake_slow_peers(&mut self, peer: PeerId) {
        let (room, share) = (&self.agenda.residency.room, share_bytes(&self.tuning));
        let served = room.errands[Errand::Serving as usize].docs.iter().find(|(_, (_, bytes))| *bytes > share);
        let Some((&doc, _)) = served.filter(|_| !room.overtaken.contains(&peer)) else { return };
        self.with(doc, |replica, cx| {
            if replica.is_on_errand(cx) && !replica.is_fetching() && !replica.is_answering(peer) {
                let slow = replica.end_slow_answers(cx);
                cx.agenda.residency.room.overtaken.extend(slow);
            }
        });
    }

    /// Stops counting the documents whose errands are over. With `evict`, that includes all that can leave memory.
    pub(super) fn end_errands(&mut self, errand: Errand, evict: bool) {
        for (doc, (peer, _)) in std::mem::take(&mut self.agenda.residency.room.errands[errand as usize]).docs {
            self.with(doc, |replica, cx| {
                if evict && replica.is_on_errand(cx) && replica.loaded().is_some() && replica.is_sound() {
                    replica.evict(cx, Haste::RoomIsNeeded);
                }
                if replica.is_on_errand(cx) {
                    let errand = if replica.is_fetching() { Errand::Fetching } else { errand };
                    let bytes = cx.errand_bytes(Some(replica));
                    cx.agenda.residency.room.errands[errand as usize].insert(doc, peer, bytes);
                }
            });
        }
    }

    /// As [`Node::ensure_loaded`], for a copy that another peer has asked for. The load waits its turn.
    pub(crate) fn load_for(&mut self, peer: PeerId, doc: DocId) -> bool {
        if self.loaded(doc).is_some() {
            return self.ensure_loaded(doc);
        }
        // Whether it may overtake depends on who waits for it. Nor may it wait for a client's room, which the asker may be holding.
        let is_another_asker = self.docs.get(&doc).is_some_and(Replica::is_queued)
            && (self.is_outsize(doc) || self.awaits_room(doc))
            && !self.agenda.residency.room.waiting.contains(&(doc, peer));
        if self.with(doc, |replica, _| replica.queue_load()) == Some(true) || is_another_asker {
            self.agenda.residency.room.waiting.push_back((doc, peer));
        }
        false
    }

    pub(crate) fn start_waiting_loads(&mut self) {
        let room = &mut self.agenda.residency.room;
        if room.waiting.is_empty() && room.errands[Errand::Serving as usize].docs.is_empty() {
            room.overtaken.clear();
        }
        let mut refused = Vec::new();
        for (doc, peer) in std::mem::take(&mut self.agenda.residency.room.waiting) {
            if !self.docs.get(&doc).is_some_and(Replica::is_queued) {
                continue;
            }
            if !refused.contains(&peer) && self.admit(Errand::Serving, doc, peer) {
                self.ensure_loaded(doc);
            } else {
                match refused.contains(&peer) {
                    true => {}
                    false if self.is_outsize(doc) => self.overtake_slow_peers(peer),
                    false => refused.push(peer),
                }
                self.agenda.residency.room.waiting.push_back((doc, peer));
            }
        }
    }
}
