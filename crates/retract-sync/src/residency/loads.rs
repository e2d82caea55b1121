//! The loads that a request or a push waits for. Each waits for room, and their owners take turns.
//!
//! A document stays for two seconds after its use, so loads that began at once would fill any memory. Long documents wait apart
//! from short ones and stop sooner, so a sweep over them holds up nobody who opens a contract. Each [`Class`] always has a little
//! room of its own, whatever else has filled the memory.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::replica::{Context, Replica};
use crate::rota::Rota;
use crate::{DocId, Node, Owner};

const LONG_BYTES: usize = 1 << 20;
/// What may be on its way into memory, of each kind. That keeps the disk and the workers busy, and their queues short.
const LOADING_BYTES: usize = 32 << 20;
const LEAST_LOADING_BYTES: usize = 128 << 10;
/// A request that waits asks again at each tick.
const WANTED_MS: u64 = 1_000;

#[derive(Clone, Copy)]
enum Class {
    Short,
    /// Mostly for a push. Another peer's save waits for that, and holds that peer's room meanwhile.
    LongForPeer,
    LongForClient,
}

impl Class {
    fn of(owner: Owner, bytes: usize) -> Self {
        match owner {
            _ if bytes < LONG_BYTES => Self::Short,
            Owner::PEER => Self::LongForPeer,
            _ => Self::LongForClient,
        }
    }

    fn overdrafts(self) -> usize {
        match self {
            Self::Short => 4,
            Self::LongForPeer => 2,
            Self::LongForClient => 1,
        }
    }
}

struct Waiting {
    owners: SmallVec<[Owner; 2]>,
    asked_ms: u64,
}

#[derive(Default)]
pub(crate) struct Loads {
    waiting: BTreeMap<DocId, Waiting>,
    /// With their weights: the short ones, and the long ones.
    lines: [Rota<(DocId, usize, Class)>; 2],
    loading: BTreeMap<DocId, usize>,
    loading_bytes: [usize; 2],
    /// What those that began here take while they stay, and the sum for each class.
    held: BTreeMap<DocId, (Class, usize)>,
    held_bytes: [usize; 3],
    /// One very large document does not shut out its class.
    most_held_bytes: usize,
    /// One that waits may be able to start.
    is_due: bool,
}

fn kind(bytes: usize) -> usize {
    usize::from(bytes >= LONG_BYTES)
}

impl Loads {
    pub fn note_end(&mut self, doc: DocId, built_bytes: usize) {
        self.loading.remove(&doc).inspect(|bytes| self.loading_bytes[kind(*bytes)] -= bytes);
        if let Some(&(class, _)) = self.held.get(&doc) {
            self.hold(doc, class, built_bytes);
        }
        self.is_due = true;
    }

    fn hold(&mut self, doc: DocId, class: Class, bytes: usize) {
        let bytes = bytes.min(self.most_held_bytes);
        self.held.insert(doc, (class, bytes)).inspect(|(class, old)| self.held_bytes[*class as usize] -= old);
        self.held_bytes[class as usize] += bytes;
    }
}

impl Node {
    /// As [`Node::ensure_loaded`], in an owner's turn.
    pub(crate) fn ensure_loaded_for(&mut self, owner: Owner, doc: DocId) -> bool {
        let Some(replica) = self.docs.get(&doc) else {
            self.ensure_replica(doc);
            return true;
        };
        if replica.loaded().is_some() || self.agenda.residency.room.is_admitted(doc) {
            return self.with(doc, Replica::ensure_loaded) == Some(true);
        }
        let queue = |replica: &mut Replica, cx: &mut Context| {
            replica.queue_load();
            replica.is_queued().then(|| replica.weight(cx).max(LEAST_LOADING_BYTES))
        };
        let Some(bytes) = self.with(doc, queue).flatten() else { return false };
        let (loads, asked_ms) = (&mut self.agenda.residency.loads, self.now.steady_ms);
        let waiting = loads.waiting.entry(doc).or_insert(Waiting { owners: SmallVec::new(), asked_ms });
        waiting.asked_ms = asked_ms;
        if !waiting.owners.contains(&owner) {
            waiting.owners.push(owner);
            loads.lines[kind(bytes)].push(owner, (doc, bytes, Class::of(owner, bytes)));
            loads.is_due = true;
        }
        false
    }

    pub(crate) fn awaits_room(&self, doc: DocId) -> bool {
        self.agenda.residency.loads.waiting.contains_key(&doc) && self.docs.get(&doc).is_some_and(Replica::is_queued)
    }

    pub(crate) fn start_awaited_loads(&mut self) {
        if std::mem::take(&mut self.agenda.residency.loads.is_due) {
            for kind in 0..2 {
                while let Some((doc, bytes, class)) = self.next_load(kind) {
                    self.start_load(doc, bytes, class);
                }
            }
        }
    }

    /// Call it after evictions.
    pub(super) fn review_loads(&mut self) {
        let (Loads { held, held_bytes, loading, is_due, .. }, loaded) =
            (&mut self.agenda.residency.loads, &self.agenda.index.loaded);
        for (_, (class, bytes)) in held.extract_if(.., |doc, _| !loaded.contains(doc) && !loading.contains_key(doc)) {
            held_bytes[class as usize] -= bytes;
        }
        *is_due = true;
    }

    fn next_load(&mut self, kind: usize) -> Option<(DocId, usize, Class)> {
        let (residency, budget) = (&mut self.agenda.residency, self.tuning.memory_budget_bytes);
        let Loads { waiting, lines, loading_bytes, held_bytes, most_held_bytes, .. } = &mut residency.loads;
        let taken = residency.memory_bytes + loading_bytes[0] + loading_bytes[1];
        let (budget, overdraft) = (budget + residency.spare_bytes, self.tuning.overdraft_bytes.max(budget / 4));
        *most_held_bytes = overdraft / 2;
        lines[kind].pop_if(|_, &(doc, bytes, class)| {
            let has_room = taken < budget.saturating_add(class.overdrafts() * overdraft)
                || (bytes <= overdraft && held_bytes[class as usize] < overdraft);
            !waiting.contains_key(&doc) || (has_room && loading_bytes[kind] < LOADING_BYTES)
        })
    }

    fn start_load(&mut self, doc: DocId, bytes: usize, class: Class) {
        let loads = &mut self.agenda.residency.loads;
        let Some(Waiting { owners, asked_ms }) = loads.waiting.remove(&doc) else { return };
        if !self.docs.get(&doc).is_some_and(Replica::is_queued) {
            return;
        }
        let is_wanted = owners.contains(&Owner::PEER) || self.now.steady_ms - asked_ms < WANTED_MS;
        if is_wanted || self.with(doc, |replica, _| replica.call_off_load()) == Some(false) {
            let loads = &mut self.agenda.residency.loads;
            loads.hold(doc, class, bytes);
            loads.loading.insert(doc, bytes);
            loads.loading_bytes[kind(bytes)] += bytes;
            self.with(doc, Replica::ensure_loaded);
        }
    }
}
