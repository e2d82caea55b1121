//! Every change that a replica holds, stored by runs of operations and turned back into bytes on demand.

mod backlog;
pub(crate) mod chain;
mod chars;
pub(crate) mod graph;
mod hashes;
mod naming;
mod outlook;
pub(crate) mod strokes;

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub use backlog::Backlog;
use chain::Chain;
use graph::{Graph, Lvs, Segment, last_where};
pub(crate) use hashes::Hashes;
pub(crate) use naming::{Namer, Path, Resolver};
pub(crate) use outlook::Outlook;

use crate::change::{Opening, Role};
use crate::ids::tag_of;
use crate::local::{ChainIx, Lv, Op, Ops, RunIx, Slot, Slots, Span, Target};
use crate::{ChangeId, Error, Head, Key, RunId, Version};

#[derive(Clone, Debug)]
pub(crate) struct Run {
    pub id: RunId,
    pub opening: Opening,
    /// The first holds the opening. There are more only if the run forked.
    pub chains: SmallVec<[ChainIx; 2]>,
}

/// For each chain with operations outside some version, the first of those.
pub(crate) type Cuts = SmallVec<[Op; 4]>;

#[derive(Clone, Debug, Default)]
pub(crate) struct History {
    pub runs: Vec<Run>,
    run_index: FxHashMap<RunId, RunIx>,
    /// Runs of edits, and reverts, by the time at which they began.
    pub edit_runs: BTreeSet<(u64, RunId)>,
    pub revert_runs: BTreeSet<(u64, RunId)>,
    pub created: bool,
    /// How many characters all chains hold.
    pub chars: usize,
    pub chains: Vec<Chain>,
    pub graph: Graph,
    pub hashes: Hashes,
    pub targets: Vec<Target>,
    target_index: FxHashMap<Target, u32>,
    /// Every attribute write, as a name and a value.
    pub attributes: Vec<(String, String)>,
    /// The changes that carry a key, in order.
    pub keys: Vec<(Lv, Key)>,
    key_index: FxHashMap<[u8; 12], u32>,
    /// The few changes whose bytes do not follow from their operations, because they name places in a forked run.
    pub verbatim: FxHashMap<Lv, Box<[u8]>>,
}

impl History {
    pub fn chain(&self, chain: ChainIx) -> &Chain {
        &self.chains[chain as usize]
    }

    pub fn run(&self, run: RunIx) -> &Run {
        &self.runs[run as usize]
    }

    pub fn run_of(&self, chain: ChainIx) -> &Run {
        self.run(self.chain(chain).run)
    }

    pub fn find_run(&self, run: RunId) -> Result<RunIx, Error> {
        self.run_index.get(&run).copied().ok_or(Error::UnknownRun(run))
    }

    /// The operation that opened a run.
    pub fn opening(&self, run: RunIx) -> Op {
        Op { chain: self.run(run).chains[0], seq: 0 }
    }

    /// Adds a run, still without a chain.
    pub fn add_run(&mut self, id: RunId, opening: Opening) -> RunIx {
        let by_time = (opening.signature.time_ms, id);
        match opening.role {
            Role::Import | Role::Edits => _ = self.edit_runs.insert(by_time),
            Role::Revert | Role::Undo(_) => _ = self.revert_runs.insert(by_time),
            Role::Attributes => {}
        }
        self.created |= opening.role == Role::Import;
        let run = self.runs.len() as RunIx;
        self.run_index.insert(id, run);
        self.runs.push(Run { id, opening, chains: SmallVec::new() });
        run
    }

    /// Adds an empty chain that follows `prev`, or that opens its run.
    pub fn add_chain(&mut self, run: RunIx, prev: Option<Op>, first_char: u32) {
        let mut chain = Chain::new(run, prev.map(|prev| prev.chain), (prev.map_or(0, |prev| prev.seq + 1), first_char));
        chain.standings.whole = prev.map_or(0, |prev| self.chain(prev.chain).standings.whole);
        self.runs[run as usize].chains.push(self.chains.len() as ChainIx);
        self.chains.push(chain);
    }

    pub fn intern(&mut self, target: Target) -> u32 {
        *self.target_index.entry(target).or_insert_with_key(|target| {
            self.targets.push(target.clone());
            self.targets.len() as u32 - 1
        })
    }

    pub fn find_target(&self, target: &Target) -> Option<u32> {
        self.target_index.get(target).copied()
    }

    /// Drops the targets and attribute writes of a change that turned out to be malformed.
    pub fn forget_after(&mut self, targets: usize, attributes: usize) {
        for target in self.targets.drain(targets..) {
            self.target_index.remove(&target);
        }
        self.attributes.truncate(attributes);
    }

    pub fn add_key(&mut self, change: Lv, key: Key) {
        self.key_index.entry(key.name).or_insert(self.keys.len() as u32);
        self.keys.push((change, key));
    }

    pub fn written_with(&self, key: Key) -> Result<Option<ChangeId>, Error> {
        match self.key_index.get(&key.name).map(|&index| self.keys[index as usize]) {
            Some((_, used)) if used != key => Err(Error::KeyReused),
            found => Ok(found.map(|(change, _)| self.id(change))),
        }
    }

    fn segment(&self, op: Op) -> &Segment {
        let segments = &self.chain(op.chain).segments;
        let at = |index: u32| &self.graph.segments[index as usize];
        at(segments[last_where(segments, |&index| at(index).seq <= op.seq)])
    }

    pub fn lv(&self, op: Op) -> Lv {
        let segment = self.segment(op);
        segment.lv + (op.seq - segment.seq)
    }

    /// Lamport time: greater than that of every operation that this one's writer had seen.
    pub fn clock(&self, op: Op) -> u32 {
        let segment = self.segment(op);
        segment.clock + (op.seq - segment.seq)
    }

    pub fn writer(&self, slot: Slot) -> Op {
        Op { chain: slot.chain, seq: self.chain(slot.chain).writer(slot.n) }
    }

    /// The slots that some operations wrote.
    pub fn written(&self, ops: Ops) -> Slots {
        let chain = self.chain(ops.chain);
        Slots { chain: ops.chain, start: chain.chars_before(ops.start), end: chain.chars_before(ops.end) }
    }

    pub fn char(&self, slot: Slot) -> char {
        self.chain(slot.chain).char(slot.n)
    }

    pub fn spell(&self, slots: Slots, out: &mut String) {
        self.chain(slots.chain).spell(slots.start..slots.end, out);
    }

    /// The operations that a target holds now.
    pub fn target_ops(&self, target: &Target) -> SmallVec<[Ops; 1]> {
        if !target.edits.is_empty() {
            return target.edits.clone();
        }
        let all = |&chain: &ChainIx| Ops { chain, start: self.chain(chain).first_seq, end: self.chain(chain).next_seq };
        self.run(target.run).chains.iter().map(all).collect()
    }

    /// The chain that holds number `n` on the way from the run's start to `chain`.
    pub fn holder<const OF_OPS: bool>(&self, mut chain: ChainIx, n: u32) -> ChainIx {
        while n < self.chain(chain).numbers::<OF_OPS>().start {
            chain = self.chain(chain).parent.expect("a run's first chain starts at zero");
        }
        chain
    }

    /// Whether `next` carries on from `span` in their run. Unlike their chains, this is the same on every replica.
    pub fn follows<const OF_OPS: bool>(&self, span: Span<OF_OPS>, next: Span<OF_OPS>) -> bool {
        span.end == next.start && self.holder::<OF_OPS>(next.chain, span.end - 1) == span.chain
    }

    pub fn prev(&self, op: Op) -> Option<Op> {
        let seq = op.seq.checked_sub(1)?;
        Some(Op { chain: self.holder::<true>(op.chain, seq), seq })
    }

    /// The name of the change that holds an operation.
    pub fn id(&self, lv: Lv) -> ChangeId {
        let last = self.graph.change_of(lv).end - 1;
        self.id_with(last, self.hash(last))
    }

    fn id_with(&self, change: Lv, hash: crate::Hash) -> ChangeId {
        let op = self.graph.op(change);
        ChangeId { run: self.run_of(op.chain).id, seq: op.seq, hash }
    }

    /// The change that ends at a place in a run and whose hash passes the test.
    fn find(&self, run: RunId, seq: u32, is_it: impl Fn(&crate::Hash) -> bool) -> Option<(Op, Lv)> {
        let chains = self.run(*self.run_index.get(&run)?).chains.iter().rev();
        let claims = chains.filter(|&&chain| self.chain(chain).numbers::<true>().contains(&seq));
        claims
            .map(|&chain| (Op { chain, seq }, self.lv(Op { chain, seq })))
            .find(|&(_, lv)| self.graph.change_of(lv).end == lv + 1 && is_it(&self.hash(lv)))
    }

    pub fn find_change(&self, id: &ChangeId) -> Result<(Op, Lv), Error> {
        self.find(id.run, id.seq, |hash| *hash == id.hash).ok_or_else(|| Error::Missing(id.head()))
    }

    pub fn find_head(&self, head: &Head) -> Result<(Op, Lv), Error> {
        self.find(head.run, head.seq, |hash| tag_of(hash) == head.tag).ok_or(Error::Missing(*head))
    }

    /// A version's heads, in order.
    pub fn find_version(&self, version: &Version) -> Result<Lvs, Error> {
        let mut heads =
            version.heads().iter().map(|head| Ok(self.find_head(head)?.1)).collect::<Result<Lvs, Error>>()?;
        heads.sort_unstable();
        Ok(heads)
    }

    /// What this replica holds beyond `heads`. Costs in proportion to that.
    pub fn cuts(&self, heads: &[Lv]) -> Cuts {
        if heads == &self.graph.heads[..] {
            return Cuts::new();
        }
        let beyond = self.graph.beyond(heads);
        let mut cuts = Cuts::new();
        for op in beyond.iter().rev().map(|range| self.graph.op(range.start)) {
            add_cut(&mut cuts, op);
        }
        cuts
    }
}

/// Where a chain ends in the version that `cuts` describes.
pub(crate) fn cut_of(cuts: &[Op], chain: ChainIx) -> u32 {
    cuts.binary_search_by_key(&chain, |op| op.chain).map_or(u32::MAX, |index| cuts[index].seq)
}

/// Cuts a chain at `op` unless it is cut already. Returns whether it did.
pub(crate) fn add_cut(cuts: &mut Cuts, op: Op) -> bool {
    cuts.binary_search_by_key(&op.chain, |cut| cut.chain).map_err(|place| cuts.insert(place, op)).is_err()
}
