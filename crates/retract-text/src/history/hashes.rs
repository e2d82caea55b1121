//! The hash of every change, without storing one for each.
//!
//! History is cut into blocks. A hash is kept for good only if a later block names it, so any block can be encoded and
//! hashed again by itself. The newest hashes are kept too, because new changes and reports name those.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::chain::Tip;
use super::{History, Namer, Path};
use crate::change::{Change, Place};
use crate::codec::Bytes;
use crate::local::{Lv, Op};
use crate::snug::Snug;
use crate::{ChangeId, Hash, Key};

const BLOCK: u32 = if cfg!(test) { 8 } else { 1024 };
const REHASHED_BLOCKS: usize = 12;
const MOST_FINISHED_BLOCKS: usize = if cfg!(test) { 3 } else { 128 };

#[derive(Clone, Debug, Default)]
pub(crate) struct Hashes {
    /// By block, and in order.
    pinned: Vec<Vec<(Lv, Hash)>>,
    /// A ring of the last block's worth of hashes since `recent_from`.
    recent: Vec<Hash>,
    recent_from: Lv,
    /// The last rounds of that ring, the latest first, each by its first operation. Copies share them.
    finished: VecDeque<(Lv, Arc<[Hash]>)>,
    /// Operations from here on belong to a change that is still being written.
    sealed: Lv,
    /// The hash of that change, if it is known already.
    pub unsealed: Hash,
    rehashed: Rehashed,
}

/// The blocks that were hashed last, each by its first operation. Writers that lag name changes in several.
#[derive(Debug, Default)]
struct Rehashed(Mutex<VecDeque<(Lv, Vec<Hash>)>>);

impl Clone for Rehashed {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Hashes {
    pub fn loaded(operations: Lv) -> Self {
        Self { recent_from: operations, sealed: operations, ..Self::default() }
    }

    /// See [`crate::warm`].
    #[inline(always)]
    pub fn warm(&self) -> u32 {
        self.recent.get(((self.sealed - self.recent_from) % BLOCK) as usize).map_or(0, |hash| hash[0].into())
    }

    /// The changes whose hashes are kept for good.
    pub fn all_pinned(&self) -> impl Iterator<Item = Lv> {
        self.pinned.iter().flatten().map(|&(change, _)| change)
    }

    /// Where a change is, or belongs, among those kept of its block. Most are added in order.
    fn place(block: &[(Lv, Hash)], change: Lv) -> Result<usize, usize> {
        if block.last().is_none_or(|&(last, _)| last < change) {
            return Err(block.len());
        }
        block.binary_search_by_key(&change, |&(lv, _)| lv)
    }

    fn pinned(&self, change: Lv) -> Option<Hash> {
        let block = self.pinned.get((change / BLOCK) as usize)?;
        Self::place(block, change).ok().map(|index| block[index].1)
    }

    pub fn keep(&mut self, change: Lv, hash: Hash) {
        let index = (change / BLOCK) as usize;
        self.pinned.resize_with(self.pinned.len().max(index + 1), Vec::new);
        let block = &mut self.pinned[index];
        if let Err(place) = Self::place(block, change) {
            block.make_room(1);
            block.insert(place, (change, hash));
        }
    }

    /// The first operation of the ring's round that holds a change.
    fn round_of(&self, change: Lv) -> Lv {
        change - (change - self.recent_from) % BLOCK
    }

    fn finished(&self, change: Lv) -> Option<Hash> {
        let (start, round) = self.finished.get(self.finished.partition_point(|&(start, _)| start > change))?;
        round.get((change - start) as usize).copied()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Hash>() * BLOCK as usize * self.finished.len()
    }

    #[inline]
    fn push(&mut self, change: Lv, hash: Hash) {
        let index = ((change - self.recent_from) % BLOCK) as usize;
        match self.recent.get_mut(index) {
            Some(known) => *known = hash,
            None => self.recent.resize(index + 1, hash),
        }
        self.sealed = change + 1;
    }
}

impl History {
    /// The hash of a change. An old one costs up to a block's worth of hashing.
    #[inline]
    pub fn hash(&self, change: Lv) -> Hash {
        let hashes = &self.hashes;
        if change >= hashes.sealed {
            return hashes.unsealed;
        }
        if change >= hashes.recent_from && change + BLOCK >= hashes.sealed {
            return hashes.recent[((change - hashes.recent_from) % BLOCK) as usize];
        }
        self.old_hash(change)
    }

    fn old_hash(&self, change: Lv) -> Hash {
        let tip = self.chain(self.graph.op(change).chain).tip.filter(|tip| tip.lv == change).map(|tip| tip.hash);
        tip.or_else(|| self.hashes.finished(change).or(self.hashes.pinned(change)))
            .unwrap_or_else(|| self.rehash(change))
    }

    /// Keeps the ring's round, and as many as other runs have written in it. A report names those who wrote during a run,
    /// and the more they are, the further back that began.
    #[cold]
    fn finish_round(&mut self) {
        let (graph, hashes) = (&self.graph, &mut self.hashes);
        let start = hashes.round_of(hashes.sealed - 1);
        let writers = FxHashSet::from_iter(graph.segments.iter_from(graph.segment_of(start)).map(|it| it.chain));
        // A few rounds with fewer writers, as when a backlog arrives run by run, drop only a few.
        let most = (writers.len() - 1).max(hashes.finished.len().saturating_sub(1)).min(MOST_FINISHED_BLOCKS);
        hashes.finished.push_front((start, hashes.recent[..].into()));
        hashes.finished.truncate(most);
    }

    fn rehash(&self, change: Lv) -> Hash {
        let start = change - change % BLOCK;
        let offset = (change - start) as usize;
        let rehashed = || self.hashes.rehashed.0.lock().expect("nothing panics under this lock");
        if let Some((_, block)) = rehashed().iter().find(|(lv, block)| *lv == start && offset < block.len()) {
            return block[offset];
        }
        let mut block = vec![Hash::default(); (self.hashes.sealed - start).min(BLOCK) as usize];
        let mut lv = self.graph.change_of(start).end - 1;
        while lv < start + block.len() as Lv {
            let hash_of =
                |parent: Lv| if parent < start { self.hash(parent) } else { block[(parent - start) as usize] };
            block[(lv - start) as usize] = self.encode(lv, hash_of).id().hash;
            lv = if lv + 1 < self.graph.len { self.graph.change_of(lv + 1).end - 1 } else { lv + 1 };
        }
        let hash = block[offset];
        let mut blocks = rehashed();
        blocks.truncate(REHASHED_BLOCKS - 1);
        blocks.push_front((start, block));
        hash
    }

    /// A change at most `slack` before `lv`, if possible the last of a block, whose hash is nearly always pinned.
    pub fn cheap_hash_near(&self, lv: Lv, slack: u32) -> Lv {
        let near = if slack >= BLOCK { (lv - lv % BLOCK).saturating_sub(1) } else { lv };
        self.graph.change_of(near).end - 1
    }

    /// Keeps a change's hash for good. Does nothing for an operation that does not end a sealed change.
    pub fn pin(&mut self, change: Lv) {
        if change < self.hashes.sealed
            && self.hashes.pinned(change).is_none()
            && self.graph.change_of(change).end == change + 1
        {
            let hash = self.hash(change);
            self.hashes.keep(change, hash);
        }
    }

    /// Adds a change of `count` operations to the graph. They are pushed next, and then the change is sealed.
    #[inline(always)]
    pub fn begin(&mut self, path: &Path, count: u32, parents: &[Lv]) {
        if path.chain as usize == self.chains.len() {
            self.add_chain(path.run, path.prev, path.n);
        }
        if let Some(segment) = self.graph.push(Op { chain: path.chain, seq: path.seq }, count, parents) {
            self.chains[path.chain as usize].add_segment(&self.graph, segment);
        }
    }

    /// Makes room for one more operation in the change that began at `path`.
    pub fn lengthen(&mut self, path: &Path) {
        if let Some(segment) = self.graph.lengthen() {
            self.chains[path.chain as usize].add_segment(&self.graph, segment);
        }
    }

    /// Whether a change is being drafted, so that its hash is not known yet.
    pub fn is_drafting(&self) -> bool {
        self.hashes.sealed < self.graph.len && self.hashes.unsealed == Hash::default()
    }

    /// Records the name of the newest change, which began at `path`. `verbatim` is its bytes, if it is irregular.
    #[inline(always)]
    pub fn seal(&mut self, path: &Path, parents: &[Lv], id: &ChangeId, key: Option<Key>, verbatim: Option<&[u8]>) {
        let lv = self.graph.len - 1;
        let block_start = lv / BLOCK * BLOCK;
        if let Some(prev) = path.prev.map(|prev| self.lv(prev)).filter(|&prev| prev < block_start) {
            self.pin(prev);
        }
        parents.iter().filter(|&&parent| parent < block_start).for_each(|&parent| self.pin(parent));
        let hashes = &self.hashes;
        if hashes.sealed > hashes.recent_from && hashes.round_of(lv) >= hashes.sealed {
            self.finish_round();
        }
        self.hashes.push(lv, id.hash);
        self.chains[path.chain as usize].tip = Some(Tip { seq: id.seq, lv, hash: id.hash });
        if path.seq == 1 {
            // A listing names each run's first edit.
            self.pin(lv);
        }
        if path.forks() {
            self.index_fork(path.chain);
        }
        if let Some(key) = key {
            self.add_key(lv, key);
        }
        if let Some(bytes) = verbatim {
            self.verbatim.insert(lv, bytes.into());
        }
    }

    /// Writes the header of a change that follows `prev` in its run.
    #[inline(always)]
    pub fn header(&self, prev: Op, parents: &[Lv], key: Option<Key>, hash_of: impl Fn(Lv) -> Hash, out: &mut Bytes) {
        let (lv, format) = (self.lv(prev), self.chain(prev.chain).format);
        let place = Place::Follows { prev: self.id_at(prev, lv, &hash_of), is_parent: parents.contains(&lv) };
        if parents == [lv] {
            place.write_header(format, &[], key, out);
        } else {
            self.header_at(&place, parents.iter().copied().filter(|&parent| parent != lv), key, hash_of, out);
        }
    }

    #[inline(never)]
    pub fn header_at(
        &self,
        place: &Place,
        parents: impl Iterator<Item = Lv>,
        key: Option<Key>,
        hash_of: impl Fn(Lv) -> Hash,
        out: &mut Bytes,
    ) {
        let mut names = SmallVec::<[ChangeId; 16]>::new();
        parents.for_each(|parent| names.push(self.id_with(parent, &hash_of)));
        names.sort_unstable();
        let format = match place {
            Place::Opens(opening) => opening.format,
            Place::Follows { prev, .. } => self.chain(self.first_chain(prev.run).expect("it is held")).format,
        };
        place.write_header(format, &names, key, out);
    }

    pub fn key_of(&self, change: Lv) -> Option<Key> {
        self.keys.binary_search_by_key(&change, |(lv, _)| *lv).ok().map(|index| self.keys[index].1)
    }

    /// Builds a held change's bytes again.
    pub fn encode(&self, change: Lv, hash_of: impl Fn(Lv) -> Hash) -> Change {
        let ops = self.graph.change_of(change);
        let (first, count) = (self.graph.op(ops.start), ops.end - ops.start);
        let run = self.run_of(first.chain);
        let place = (first.seq > 0).then_some((run.id, first.seq));
        if let Some(bytes) = self.verbatim.get(&change) {
            return Change::seal(Bytes::from_slice(bytes), place, count);
        }
        let (key, parents, mut bytes) = (self.key_of(change), self.graph.parents(change), Bytes::new());
        match self.prev(first) {
            Some(prev) => self.header(prev, &parents, key, hash_of, &mut bytes),
            None => self.header_at(&Place::Opens(run.opening.clone()), parents.into_iter(), key, hash_of, &mut bytes),
        }
        let mut namer = Namer::regular(self, self.chain(first.chain).run);
        for Op { chain, seq } in (first.seq..first.seq + count).map(|seq| Op { seq, ..first }) {
            namer.operation(&self.chain(chain).operation(chain, seq)).write(run.opening.format, &mut bytes);
        }
        Change::seal(bytes, place, count)
    }
}
