//! The simulated world: one clock, one source of chance, and one queue that orders all that happens.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;

use fastrand::Rng;

use crate::audit::Audit;
use crate::carriers::Carriers;
use crate::evidence::Evidence;
use crate::network::Network;
use crate::peer::{Input, Peer};
use crate::tasks::{Launch, RunQueue};

/// Simulated time is in microseconds.
pub(crate) const MS: u64 = 1_000;
pub(crate) const SECOND: u64 = 1_000 * MS;

pub(crate) enum Event {
    Wake(Waker),
    /// For one start of one peer. It is dropped if that process has died, and held while it is paused.
    Peer {
        peer: usize,
        start: u32,
        input: Input,
    },
}

pub(crate) struct World {
    pub now: u64,
    /// The same, for the clocks that the peers read.
    pub time: Arc<AtomicU64>,
    pub rng: Rng,
    /// By time, and then by the order of scheduling.
    queue: BTreeMap<(u64, u64), Event>,
    scheduled: u64,
    /// What to poll before the clock moves on.
    pub runnable: RunQueue,
    pub launches: Vec<Launch>,
    pub peers: Vec<Peer>,
    pub network: Network,
    pub audit: Audit,
    pub carriers: Carriers,
    pub evidence: Evidence,
    /// What clients sent and got back, for the checker.
    pub record: Vec<retract_check::Event>,
    /// The first broken invariant. It ends the run.
    pub failure: Option<String>,
    /// How often each kind of thing happened, to show what a set of seeds has exercised.
    pub counts: BTreeMap<&'static str, u64>,
    /// A checksum of every frame and its time. Two runs that share it went the same way.
    pub fingerprint: crc32fast::Hasher,
    tracing: bool,
}

/// Prints a line with the simulated time, if the run is being traced.
macro_rules! trace {
    ($world:expr, $($format:tt)*) => {
        if let Some(ms) = { $world.traced_ms() } {
            println!("{ms:>10.3} {}", format_args!($($format)*));
        }
    };
}
pub(crate) use trace;

impl World {
    pub fn new(rng: Rng, network: Network, tracing: bool) -> Self {
        World {
            now: 0,
            time: Arc::default(),
            rng,
            queue: BTreeMap::new(),
            scheduled: 0,
            runnable: RunQueue::default(),
            launches: Vec::new(),
            peers: Vec::new(),
            network,
            audit: Audit::default(),
            carriers: Carriers::default(),
            evidence: Evidence::default(),
            record: Vec::new(),
            failure: None,
            counts: BTreeMap::new(),
            fingerprint: crc32fast::Hasher::new(),
            tracing,
        }
    }

    pub fn schedule(&mut self, at: u64, event: Event) {
        self.scheduled += 1;
        self.queue.insert((at.max(self.now), self.scheduled), event);
    }

    /// Schedules an input for the peer's present process.
    pub fn post(&mut self, at: u64, peer: usize, input: Input) {
        self.schedule(at, Event::Peer { peer, start: self.peers[peer].starts, input });
    }

    /// Moves the clock to the next event, and handles it.
    pub fn step(&mut self) {
        let ((at, _), event) = self.queue.pop_first().expect("a waiting task has an event to wake it");
        self.now = at;
        self.time.store(at, Ordering::Relaxed);
        match event {
            Event::Wake(waker) => waker.wake(),
            Event::Peer { peer, start, input } if self.peers[peer].starts == start => self.deliver(peer, input),
            Event::Peer { .. } => {}
        }
    }

    pub fn traced_ms(&self) -> Option<f64> {
        self.tracing.then_some(self.now as f64 / MS as f64)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.f64() < probability
    }

    pub fn after(&mut self, delay: Range<u64>) -> u64 {
        self.now + self.rng.u64(delay)
    }

    pub fn pick<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        self.rng.choice(items.into_iter().collect::<Vec<_>>())
    }

    pub fn count(&mut self, what: &'static str, amount: u64) {
        *self.counts.entry(what).or_default() += amount;
    }

    pub fn fail(&mut self, why: String) {
        for peer in &self.peers {
            trace!(self, "{} ends with {:?}", peer.name(), peer.peek(retract_sync::Node::status));
            for doc in peer.peek(|node| Vec::from_iter(node.open_plans())).into_iter().flatten() {
                trace!(self, "{} ends {doc} with an open plan", peer.name());
            }
            for &doc in self.audit.saved.keys() {
                let name = |it: retract_sync::Tenure| (self.owner_of(it.peer), it.disk.0 as u8, it.number, it.stage);
                if let Some(Some(list)) = peer.peek(|node| node.summary(doc).map(|_| node.tenures(doc))) {
                    trace!(self, "{} ends {doc} with {:?}", peer.name(), Vec::from_iter(list.into_iter().map(name)));
                }
            }
        }
        self.failure.get_or_insert(format!("at {} ms: {why}", self.now / MS));
    }
}
