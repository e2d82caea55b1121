//! Every change that a replica holds, stored by runs of operations and turned back into bytes on demand.

mod asides;
mod backlog;
pub(crate) mod chain;
mod chars;
pub(crate) mod graph;
mod guide;
mod hashes;
mod index;
mod levels;
mod naming;
mod outlook;
mod pairs;
mod relations;
mod starts;
pub(crate) mod strokes;
mod tracks;
mod walk;
mod way;
mod weights;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;

pub use backlog::Backlog;
use chain::Chain;
use graph::{Graph, Lvs, Segment};
pub(crate) use hashes::Hashes;
pub(crate) use index::TargetUses;
pub(crate) use levels::Level;
pub(crate) use naming::{Namer, Path, Resolver};
pub(crate) use outlook::Outlook;
pub(crate) use tracks::Tracks;
pub(crate) use way::Way;

use crate::change::{Opening, Role};
use crate::ids::tag_of;
use crate::local::{ChainIx, Lv, Op, Ops, RunIx, Slot, Slots, Span, Target};
use crate::snug::Snug;
use crate::{ChangeId, Error, Head, Key, RunId, Version};

#[derive(Clone, Debug)]
pub(crate) struct Run {
    pub id: RunId,
    pub opening: Box<Opening>,
    /// The first holds the opening. There are more only if the run forked.
    pub chains: SmallVec<[ChainIx; 2]>,
    pub closed_ms: Option<u64>,
    /// The targets in this run that reverts have named.
    pub targets: Vec<u32>,
}

/// For each chain with operations outside some version, the first of those.
pub(crate) type Cuts = SmallVec<[Op; 4]>;

#[derive(Clone, Debug, Default)]
pub(crate) struct History {
    pub runs: Vec<Run>,
    /// Each run's first chain.
    run_index: FxHashMap<RunId, ChainIx>,
    /// Runs of edits, and reverts, by the time at which they began.
    pub edit_runs: BTreeSet<(u64, RunId)>,
    pub revert_runs: BTreeSet<(u64, RunId)>,
    takings_back: BTreeSet<levels::TakingBack>,
    pub created: bool,
    /// How many characters all chains hold.
    pub chars: usize,
    pub chains: Vec<Chain>,
    pub graph: Graph,
    pub hashes: Hashes,
    pub targets: Vec<Target>,
    target_index: HashTable<u32>,
    /// By target. Those past the end have none.
    uses: Vec<TargetUses>,
    /// Pairs of an operation and one that needs it, or yields to its vetoes.
    needed: BTreeSet<(Op, Op)>,
    /// The same for one that releases it.
    released: pairs::Pairs,
    /// And for one that vetoes it.
    vetoed: pairs::Pairs,
    weights: BTreeMap<Op, u32>,
    /// No operation from here on has one of those.
    pub weightless_from: Lv,
    long_edits: asides::LongEdits,
    /// The targets that their own authors have ever withdrawn, by run.
    withdrawals: FxHashMap<RunIx, Vec<u32>>,
    /// The chains that fork a run, by the operation that they follow and the [`History::site`] of their first.
    forks: BTreeSet<(Op, Slot, ChainIx)>,
    /// The reviewers' choices, by the run whose edits they name.
    choices: FxHashMap<RunIx, Vec<Op>>,
    /// The operations that settled each place.
    settlements: BTreeMap<String, SmallVec<[Op; 1]>>,
    /// The winning write of each attribute: its Lamport time and run, and its place in the log.
    pub latest_attributes: BTreeMap<String, AttributeEntry>,
    /// Bits for how each of those names starts. Every change asks for a few kinds that most documents lack.
    attribute_starts: u64,
    /// The other writes, in the same way and in no order.
    pub earlier_attributes: BTreeMap<String, Vec<AttributeEntry>>,
    /// Every attribute write, as a name and a value.
    pub attributes: Vec<(String, std::sync::Arc<str>)>,
    /// The changes that carry a key, in order.
    pub keys: Vec<(Lv, Key)>,
    key_index: FxHashMap<[u8; 12], u32>,
    /// The changes whose key has the name of another's, by that name. Peers that could not see each other made them.
    pub copies: BTreeMap<[u8; 12], Vec<(Lv, Key)>>,
    /// During [`crate::Document::planned`].
    pub is_planning: bool,
    /// See [`crate::Document::overlook_close`].
    pub overlooked_close: Option<RunId>,
    /// How many reverts there were when [`crate::Document::has_new_reverts`] last asked.
    pub reverts_noted: usize,
    pub streams_looked: crate::streams::late::Looked,
    pub reconciling: crate::rules::Reconciling,
    pub crossings: crate::rules::Crossings,
    pub shelves: crate::review::Shelves,
    pub edges: Option<std::sync::Arc<crate::Edges>>,
    /// Only on the copy that plans an edit with models.
    pub planned_models: crate::models::Ends,
    /// During [`crate::Document::noting`].
    pub planned_notes: Vec<crate::Note>,
    /// The few changes whose bytes do not follow from their operations, because they name places in a forked run or hold
    /// a file or parts that a later release wrote.
    pub verbatim: FxHashMap<Lv, std::sync::Arc<[u8]>>,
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

    #[inline]
    pub fn find_run(&self, run: RunId) -> Result<RunIx, Error> {
        Ok(self.chain(self.first_chain(run).ok_or(Error::UnknownRun(run))?).run)
    }

    #[inline]
    pub fn first_chain(&self, run: RunId) -> Option<ChainIx> {
        self.run_index.get(&run).copied()
    }

    /// The operation that opened a run.
    pub fn opening(&self, run: RunIx) -> Op {
        Op { chain: self.run(run).chains[0], seq: 0 }
    }

    /// Adds a run, still without a chain.
    pub fn add_run(&mut self, id: RunId, opening: Box<Opening>) {
        let by_time = (opening.signature.time_ms, id);
        match opening.role {
            Role::Import | Role::Edits => _ = self.edit_runs.insert(by_time),
            Role::Revert | Role::Undo(_) | Role::Settle => _ = self.revert_runs.insert(by_time),
            Role::Attributes => {}
        }
        self.created |= opening.role == Role::Import;
        self.runs.push_snug(Run { id, opening, chains: SmallVec::new(), closed_ms: None, targets: Vec::new() });
    }

    /// Adds an empty chain that follows `prev`, or that opens its run.
    pub fn add_chain(&mut self, run: RunIx, prev: Option<Op>, first_char: u32) {
        let (index, first_seq) = (self.chains.len() as ChainIx, prev.map_or(0, |prev| prev.seq + 1));
        let chain = Chain::new(index, run, self.run(run), prev.map(|prev| prev.chain), (first_seq, first_char));
        if let Some(prev) = prev {
            self.chains[prev.chain as usize].forked = true;
        } else {
            self.run_index.insert(chain.name, index);
        }
        self.runs[run as usize].chains.push(index);
        self.chains.push_snug(chain);
    }

    pub fn reserve_targets(&mut self, count: usize) {
        self.targets.reserve_loaded(count);
        self.uses.reserve_loaded(count);
        self.target_index.reserve(count, |&index| FxBuildHasher.hash_one(&self.targets[index as usize]));
    }

    pub fn intern(&mut self, target: Target) -> u32 {
        self.find_target(&target).unwrap_or_else(|| {
            let index = self.targets.len() as u32;
            self.targets.push_snug(target);
            let hash = |&index: &u32| FxBuildHasher.hash_one(&self.targets[index as usize]);
            *self.target_index.insert_unique(hash(&index), index, hash).get()
        })
    }

    pub fn find_target(&self, target: &Target) -> Option<u32> {
        let is_it = |&index: &u32| self.targets[index as usize] == *target;
        self.target_index.find(FxBuildHasher.hash_one(target), is_it).copied()
    }

    /// Drops the targets and attribute writes of a change that turned out to be malformed.
    pub fn forget_after(&mut self, targets: usize, attributes: usize) {
        for (index, target) in (targets as u32..).zip(self.targets.drain(targets..)) {
            let entry = self.target_index.find_entry(FxBuildHasher.hash_one(&target), |&known| known == index);
            entry.expect("every target is in the index").remove();
        }
        self.attributes.truncate(attributes);
    }

    /// Adds to the log of attribute writes, and returns the entry's index.
    pub fn log(&mut self, name: &str, value: &str) -> u32 {
        self.attributes.push((name.to_owned(), value.into()));
        self.attributes.len() as u32 - 1
    }

    /// One target for each run that some operations are in, by the runs' names.
    pub fn by_run(&self, mut all: Vec<Ops>, own: bool) -> Vec<Target> {
        let run = |ops: &Ops| self.chain(ops.chain).run;
        all.sort_by_key(|ops| self.chain(ops.chain).name);
        let target = |ops: &[Ops]| Target { run: run(&ops[0]), edits: Ops::normalize(ops.iter().copied()), own };
        all.chunk_by(|a, b| run(a) == run(b)).map(target).collect()
    }

    pub fn add_key(&mut self, change: Lv, key: Key) {
        let first = *self.key_index.entry(key.name).or_insert(self.keys.len() as u32);
        if let Some(&first) = self.keys.get(first as usize) {
            self.copies.entry(key.name).or_insert_with(|| vec![first]).push((change, key));
        }
        self.keys.push_snug((change, key));
    }

    /// The changes that carry a key, in the order of their arrival.
    pub fn carriers(&self, key: Key) -> impl Iterator<Item = Lv> {
        let only = self.key_index.get(&key.name).map_or(&[][..], |&index| &self.keys[index as usize..][..1]);
        let all = self.copies.get(&key.name).map_or(only, Vec::as_slice);
        all.iter().filter(move |(_, used)| *used == key).map(|&(change, _)| change)
    }

    pub fn first_carrier(&self, name: crate::KeyName) -> Option<Lv> {
        self.key_index.get(&name).map(|&index| self.keys[index as usize].0)
    }

    /// Any one of the changes that carry a key.
    pub fn written_with(&self, key: Key) -> Result<Option<ChangeId>, Error> {
        match self.key_index.get(&key.name).map(|&index| self.keys[index as usize]) {
            Some((_, used)) if used != key => {
                self.carriers(key).next().map(|change| Some(self.id(change))).ok_or(Error::KeyReused)
            }
            found => Ok(found.map(|(change, _)| self.id(change))),
        }
    }

    #[inline]
    fn segment(&self, op: Op) -> &Segment {
        &self.graph.segments[self.segment_index(op)]
    }

    #[inline]
    fn segment_index(&self, op: Op) -> usize {
        self.chain(op.chain).segment_of(op.seq) as usize
    }

    /// The operations of the change that holds one.
    pub fn change_of(&self, op: Op) -> std::ops::Range<Lv> {
        let index = self.segment_index(op);
        let segment = &self.graph.segments[index];
        self.graph.change_in(index, segment.lv + (op.seq - segment.seq))
    }

    /// The same as numbers in its chain.
    pub fn seqs_of_change(&self, op: Op) -> std::ops::Range<u32> {
        let (change, lv) = (self.change_of(op), self.lv(op));
        op.seq - (lv - change.start)..op.seq + (change.end - lv)
    }

    #[inline(always)]
    pub fn lv(&self, op: Op) -> Lv {
        self.chain(op.chain)
            .tip
            .as_ref()
            .filter(|tip| tip.seq == op.seq)
            .map_or_else(|| self.older_lv(op), |tip| tip.lv)
    }

    fn older_lv(&self, op: Op) -> Lv {
        let segment = self.segment(op);
        segment.lv + (op.seq - segment.seq)
    }

    /// Lamport time: greater than that of every operation that this one's writer had seen.
    #[inline]
    pub fn clock(&self, op: Op) -> u32 {
        let (from, ahead) = self.chain(op.chain).steady;
        if op.seq >= from { op.seq.wrapping_add(ahead) } else { self.older_clock(op) }
    }

    fn older_clock(&self, op: Op) -> u32 {
        let segment = self.segment(op);
        segment.clock + (op.seq - segment.seq)
    }

    pub fn writer(&self, slot: Slot) -> Op {
        Op { chain: slot.chain, seq: self.chain(slot.chain).writer(slot.n) }
    }

    /// The slots that some operations wrote.
    #[inline]
    pub fn written(&self, ops: Ops) -> Slots {
        let chain = self.chain(ops.chain);
        let chars = match ops.end == ops.start.wrapping_add(1) && chain.numbers::<true>().contains(&ops.start) {
            true => chain.chars_of(ops.start),
            false => chain.chars_before(ops.start)..chain.chars_before(ops.end),
        };
        Slots { chain: ops.chain, start: chars.start, end: chars.end }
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
    #[inline]
    pub fn follows<const OF_OPS: bool>(&self, span: Span<OF_OPS>, next: Span<OF_OPS>) -> bool {
        span.end == next.start && self.holder::<OF_OPS>(next.chain, span.end - 1) == span.chain
    }

    /// The character that its run wrote before a slot, if the slot was put directly after that.
    pub fn row_before(&self, slot: Slot) -> Option<Slot> {
        let left = self.chain(slot.chain).origins(slot.chain, slot.n).left;
        left.filter(|&left| self.follows(Slots::from(left), slot.into()))
    }

    /// The character that its run wrote next, directly after a slot. `None` also if a forked run has several.
    pub fn row_after(&self, slot: Slot) -> Option<Slot> {
        let next = self.run_of(slot.chain).chains.iter().map(|&chain| Slot { chain, n: slot.n + 1 });
        let mut next =
            next.filter(|&it| self.chain(it.chain).numbers::<false>().contains(&it.n) && self.is_row(slot, it));
        next.next().filter(|_| next.next().is_none())
    }

    pub fn is_row(&self, left: Slot, right: Slot) -> bool {
        left.n + 1 == right.n && self.row_before(right) == Some(left)
    }

    pub fn prev(&self, op: Op) -> Option<Op> {
        let seq = op.seq.checked_sub(1)?;
        Some(Op { chain: self.holder::<true>(op.chain, seq), seq })
    }

    /// The name of the change that holds an operation.
    pub fn id(&self, lv: Lv) -> ChangeId {
        self.id_with(self.graph.change_of(lv).end - 1, |change| self.hash(change))
    }

    #[inline(always)]
    pub fn id_with(&self, change: Lv, hash_of: impl Fn(Lv) -> crate::Hash) -> ChangeId {
        self.id_at(self.graph.op(change), change, hash_of)
    }

    /// The same, for a caller that knows the change's last operation.
    #[inline(always)]
    fn id_at(&self, op: Op, change: Lv, hash_of: impl Fn(Lv) -> crate::Hash) -> ChangeId {
        let chain = self.chain(op.chain);
        let hash = chain.tip.as_ref().filter(|tip| tip.lv == change).map_or_else(|| hash_of(change), |tip| tip.hash);
        ChangeId { run: chain.name, seq: op.seq, hash }
    }

    /// The change that ends at a place in a run and whose hash passes the test.
    #[inline(always)]
    fn find(&self, run: RunId, seq: u32, is_it: impl Fn(&crate::Hash) -> bool) -> Option<(Op, Lv)> {
        let chain = self.first_chain(run)?;
        let first = self.chain(chain);
        match &first.tip {
            Some(tip) if tip.seq == seq && is_it(&tip.hash) => Some((Op { chain, seq }, tip.lv)),
            _ if first.forked => self.find_in(&self.run(first.run).chains, seq, is_it),
            _ => self.find_in(&[chain], seq, is_it),
        }
    }

    #[inline(never)]
    fn find_in(&self, chains: &[ChainIx], seq: u32, is_it: impl Fn(&crate::Hash) -> bool) -> Option<(Op, Lv)> {
        let mut claims = chains.iter().rev().filter(|&&chain| self.chain(chain).numbers::<true>().contains(&seq));
        claims.find_map(|&chain| {
            if let Some(tip) = self.chain(chain).tip.as_ref().filter(|tip| tip.seq == seq) {
                return is_it(&tip.hash).then_some((Op { chain, seq }, tip.lv));
            }
            let segment = self.segment(Op { chain, seq });
            let lv = segment.lv + (seq - segment.seq);
            let ends_change =
                if segment.batch { self.graph.change_of(lv).end == lv + 1 } else { !self.graph.is_unended(lv) };
            (ends_change && is_it(&self.hash(lv))).then_some((Op { chain, seq }, lv))
        })
    }

    #[inline(always)]
    pub fn find_change(&self, id: &ChangeId) -> Result<(Op, Lv), Error> {
        self.find(id.run, id.seq, |hash| *hash == id.hash).ok_or_else(|| Error::Missing(id.head()))
    }

    #[inline(always)]
    pub fn find_head(&self, head: &Head) -> Result<(Op, Lv), Error> {
        self.find(head.run, head.seq, |hash| tag_of(hash) == head.tag).ok_or(Error::Missing(*head))
    }

    /// A version's heads, in order.
    pub fn find_version(&self, version: &Version) -> Result<Lvs, Error> {
        let mut heads = Lvs::with_capacity(version.heads().len());
        for head in version.heads() {
            heads.push(self.find_head(head)?.1);
        }
        heads.sort_unstable();
        Ok(heads)
    }

    /// Panics unless the chains, the graph and the counts agree.
    pub fn assert_invariants(&self) {
        assert_eq!(self.chains.iter().map(|chain| chain.text.len()).sum::<usize>(), self.chars);
        assert_eq!(self.chains.iter().map(|chain| chain.next_seq - chain.first_seq).sum::<u32>(), self.graph.len);
        assert!(self.graph.heads.is_sorted() && self.keys.is_sorted_by_key(|(lv, _)| *lv));
        for (index, segment) in self.graph.segments.iter().enumerate() {
            assert_eq!(self.lv(Op { chain: segment.chain, seq: segment.seq }), segment.lv);
            assert!(self.graph.segment_parents(index).iter().all(|&parent| parent < segment.lv));
        }
    }

    pub fn operations_beyond(&self, cuts: &[Op]) -> u32 {
        cuts.iter().map(|cut| self.chain(cut.chain).next_seq - cut.seq).sum()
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

type AttributeEntry = ((u32, RunId), u32);
