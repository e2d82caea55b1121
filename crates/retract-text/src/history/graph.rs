//! Which changes each change's writer had seen.

use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::starts::Starts;
use super::walk::Walk;
use crate::chunks::{Chunks, Rows};
use crate::local::{ChainIx, Lv, Op, count_step};
use crate::review::meter::spend;
use crate::snug::Snug;

/// A walk shorter than this is not worth trying to end early.
const PATIENT_STEPS: u32 = if cfg!(test) { 2 } else { 64 };

/// A change of more operations is a segment by itself, so that finding its ends takes no search.
const SHORT_BATCH: u32 = if cfg!(test) { 3 } else { 64 };

pub(crate) type Lvs = SmallVec<[Lv; 4]>;

/// Operations of one chain that were applied one after another, from `lv` up to the next segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment {
    pub lv: Lv,
    pub chain: ChainIx,
    pub seq: u32,
    /// The Lamport time of its first operation.
    pub clock: u32,
    /// The parent of its first change if that has `ONE_PARENT`. Otherwise, where they are in the graph's lists.
    parents: u32,
    flags: u8,
    /// It is one change. Otherwise the only parent of each but the first is the one before.
    pub batch: bool,
    /// How many heads the graph had once this was added, and the first change that names its last as a parent.
    width: u16,
    first_child: Lv,
    /// Its writer had seen every change before this that has parents. It trails by about one round trip, however many overlap.
    floor: Lv,
}

impl Segment {
    const ONE_PARENT: u8 = 1;
    /// It is a run's opening alone, with no parents and no children. Many may arrive ahead of their runs' edits.
    const BARE: u8 = 2;
    /// When it was added, every other head was bare. So it has seen all earlier changes that have parents.
    const LEADS: u8 = 4;

    fn is(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Whether its writer had seen every edit that this replica took before it.
    pub fn leads(&self) -> bool {
        self.is(Self::LEADS)
    }

    pub fn floor(&self) -> Lv {
        self.floor
    }

    #[inline]
    pub fn op(&self, lv: Lv) -> Op {
        Op { chain: self.chain, seq: self.seq + (lv - self.lv) }
    }
}

/// Finds out whether some changes include all that were this replica's heads when it had taken one of them.
struct Prefix {
    last: Lv,
    /// How many heads there were then, and how many of those have been met.
    width: u16,
    met: usize,
}

impl Prefix {
    /// For the newest of some changes, and for the second newest.
    #[inline]
    fn among(changes: &[Lv]) -> [Option<Self>; 2] {
        let newest = changes.iter().copied().max();
        let second = changes.iter().copied().filter(|&lv| Some(lv) < newest).max();
        [newest, second].map(|last| last.map(|last| Self { last, width: u16::MAX, met: 0 }))
    }

    #[inline]
    fn note(&mut self, change: Lv, segment: &Segment, ends_segment: bool) {
        self.width = if change == self.last { segment.width } else { self.width };
        let was_head = change == self.last || (change < self.last && ends_segment && segment.first_child > self.last);
        self.met += usize::from(was_head);
    }

    /// If they do, how many operations the replica held then.
    fn len(&self) -> Option<Lv> {
        (self.width < u16::MAX && self.met == usize::from(self.width)).then_some(self.last + 1)
    }
}

/// A change is known here by the [`Lv`] of its last operation.
#[derive(Clone, Debug, Default)]
pub(crate) struct Graph {
    pub segments: Chunks<Segment>,
    by_lv: Starts,
    /// Lists of parents. Writers who had seen the same share one.
    lists: Rows,
    /// A bit for each operation whose change goes on after it, unless that is a whole segment. Those past the end are zero.
    unended: Vec<u64>,
    pub len: Lv,
    /// The changes without children, in order.
    pub heads: Lvs,
    /// How many of them are bare.
    bare: usize,
}

impl Graph {
    /// Adds a change of `count` operations. Returns the index of its segment if it starts one.
    #[inline]
    pub fn push(&mut self, first: Op, count: u32, parents: &[Lv]) -> Option<u32> {
        let carries_on = count <= SHORT_BATCH
            && matches!(parents, [parent] if parent + 1 == self.len)
            && self.segments.last().is_some_and(|last| last.chain == first.chain && !last.batch);
        if count <= SHORT_BATCH {
            (self.len..self.len + count - 1).for_each(|lv| self.flip_ending(lv));
        }
        if carries_on {
            self.build_on(self.segments.len() - 1);
            self.len += count;
            *self.heads.last_mut().expect("the newest change is a head") = self.len - 1;
            return None;
        }
        Some(self.push_segment(first, count, count > SHORT_BATCH, parents))
    }

    /// Adds an operation to the newest change. Returns the index of its segment if that makes it start one.
    pub fn lengthen(&mut self) -> Option<u32> {
        let (Range { start, end }, last) = (self.change_of(self.len - 1), self.segments.len() - 1);
        let segment = self.segments[last];
        self.build_on(last);
        if !segment.batch && end - start < SHORT_BATCH {
            self.flip_ending(end - 1);
        } else if !segment.batch {
            (start..end - 1).for_each(|lv| self.flip_ending(lv));
            if start > segment.lv {
                (*self.heads.last_mut().expect("the newest change is a head"), self.len) = (start - 1, start);
                return Some(self.push_segment(segment.op(start), end + 1 - start, true, &[start - 1]));
            }
            self.segments[last].batch = true;
        }
        (*self.heads.last_mut().expect("the newest change is a head"), self.len) = (end, end + 1);
        None
    }

    /// Notes that a segment is no longer bare, if it was.
    #[inline]
    fn build_on(&mut self, index: usize) {
        if self.segments[index].is(Segment::BARE) {
            self.bare -= 1;
            self.segments[index].flags &= !Segment::BARE;
        }
    }

    fn flip_ending(&mut self, lv: Lv) {
        let word = lv as usize / 64;
        if word >= self.unended.len() {
            self.unended.make_room(word + 1 - self.unended.len());
            self.unended.resize(word + 1, 0);
        }
        self.unended[word] ^= 1 << (lv % 64);
    }

    #[inline(always)]
    pub fn is_unended(&self, lv: Lv) -> bool {
        self.unended.get(lv as usize / 64).is_some_and(|word| word >> (lv % 64) & 1 != 0)
    }

    /// The changes of several operations that are not whole segments, in order.
    pub fn short_batches(&self) -> impl Iterator<Item = Range<Lv>> {
        let words = (0..).step_by(64).zip(&self.unended).filter(|(_, word)| **word != 0);
        let starts = |&lv: &Lv| self.is_unended(lv) && !self.is_unended(lv.wrapping_sub(1));
        words.flat_map(|(first, _)| first..first + 64).filter(starts).map(|lv| self.short_change_of(lv))
    }

    /// Makes one of those out of loaded operations, in the segment at `index` or after it. Returns whether they can be one.
    pub fn join_loaded(&mut self, change: Range<Lv>, index: &mut usize) -> bool {
        while self.segments.get(*index + 1).is_some_and(|next| next.lv <= change.start) {
            *index += 1;
        }
        let fits = change.end <= self.segment_end(*index)
            && change.end - change.start <= SHORT_BATCH
            && !self.segments[*index].batch;
        if fits {
            (change.start..change.end - 1).for_each(|lv| self.flip_ending(lv));
        }
        fits
    }

    pub fn push_segment(&mut self, first: Op, count: u32, batch: bool, parents: &[Lv]) -> u32 {
        let (lv, mut clock, mut floor) = (self.len, 0, 0);
        let mut prefixes = Prefix::among(parents);
        for &parent in parents {
            let index = self.segment_of(parent);
            let is_last = parent + 1 == self.segment_end(index);
            self.build_on(index);
            let segment = &self.segments[index];
            prefixes.iter_mut().flatten().for_each(|prefix| prefix.note(parent, segment, is_last));
            floor = floor.max(segment.floor);
            clock = clock.max(segment.clock + (parent - segment.lv) + 1);
            if is_last && segment.first_child == Lv::MAX {
                self.segments[index].first_child = lv;
                self.heads.remove(self.heads.binary_search(&parent).expect("a change without children is a head"));
            }
        }
        let (is_bare, leads) = (parents.is_empty() && count == 1, self.heads.len() == self.bare);
        let floor = if leads { lv } else { floor.max(prefixes.iter().flatten().find_map(Prefix::len).unwrap_or(0)) };
        let (flags, parents) =
            if let [only] = *parents { (Segment::ONE_PARENT, only) } else { (0, self.lists.store(parents)) };
        let flags = flags | (u8::from(is_bare) * Segment::BARE) | (u8::from(leads) * Segment::LEADS);
        self.bare += usize::from(is_bare);
        self.len += count;
        self.heads.push(self.len - 1);
        let (Op { chain, seq }, width) = (first, self.heads.len().try_into().unwrap_or(u16::MAX));
        self.segments.push(Segment {
            lv,
            chain,
            seq,
            clock,
            parents,
            flags,
            batch,
            width,
            first_child: Lv::MAX,
            floor,
        });
        self.by_lv.push(lv);
        self.segments.len() as u32 - 1
    }

    /// The chains with a change that had not seen all edits that came before it here, maybe more than once each. Of any two
    /// concurrent edits, one is in such a chain.
    pub fn racing_chains(&self) -> impl Iterator<Item = ChainIx> {
        let only_opens =
            |index: usize| self.segments[index].seq == 0 && self.segment_end(index) == self.segments[index].lv + 1;
        let wide = self
            .segments
            .iter()
            .enumerate()
            .filter(move |(index, segment)| !segment.is(Segment::LEADS) && !only_opens(*index));
        wide.map(|(_, segment)| segment.chain)
    }

    /// See [`crate::warm`].
    #[inline(always)]
    pub fn warm(&self) -> u32 {
        let ends = [self.heads.last().copied(), self.unended.last().map(|&it| it as u32), self.lists.last_number()];
        ends.into_iter().fold(self.segments.last().map_or(0, |it| it.lv), |all, end| all ^ end.unwrap_or(0))
    }

    pub fn memory_bytes(&self) -> usize {
        // Its chain lists each segment too.
        self.segments.len() * (size_of::<Segment>() + 4)
            + self.by_lv.memory_bytes()
            + self.lists.memory_bytes()
            + size_of_val(&self.unended[..])
    }

    #[inline]
    pub fn segment_of(&self, lv: Lv) -> usize {
        self.by_lv.holding(lv)
    }

    #[inline]
    pub fn segment_end(&self, index: usize) -> Lv {
        self.segments.get(index + 1).map_or(self.len, |next| next.lv)
    }

    pub fn segment_parents(&self, index: usize) -> &[Lv] {
        let parents = &self.segments[index].parents;
        if self.segments[index].is(Segment::ONE_PARENT) {
            std::slice::from_ref(parents)
        } else {
            self.lists.get(*parents)
        }
    }

    #[inline]
    pub fn op(&self, lv: Lv) -> Op {
        self.segments[self.segment_of(lv)].op(lv)
    }

    /// The operations of the change that holds `lv`.
    pub fn change_of(&self, lv: Lv) -> Range<Lv> {
        self.change_in(self.segment_of(lv), lv)
    }

    /// The same where the index of its segment is known.
    pub fn change_in(&self, index: usize, lv: Lv) -> Range<Lv> {
        let segment = &self.segments[index];
        if segment.batch { segment.lv..self.segment_end(index) } else { self.short_change_of(lv) }
    }

    /// The same in a segment that is not one change.
    #[inline]
    fn short_change_of(&self, lv: Lv) -> Range<Lv> {
        let (mut start, mut last) = (lv, lv);
        while self.is_unended(start.wrapping_sub(1)) {
            start -= 1;
        }
        while self.is_unended(last) {
            last += 1;
        }
        start..last + 1
    }

    pub fn parents(&self, change: Lv) -> Lvs {
        let (index, start) = (self.segment_of(change), self.short_change_of(change).start);
        let segment = &self.segments[index];
        if segment.batch || segment.lv == start {
            Lvs::from_slice(self.segment_parents(index))
        } else {
            Lvs::from_slice(&[start - 1])
        }
    }

    /// Visits the operations that are not among `heads`, which has no repeats, and their ancestors. The newest come
    /// first, in ranges that each lie in one segment, with the first operation of each.
    pub fn beyond(&self, heads: &[Lv], visit: impl FnMut(Op, Range<Lv>)) {
        self.beyond_within(heads, usize::MAX, visit);
    }

    /// `None`, perhaps after some visits, if that takes more than so many steps.
    pub fn beyond_within(&self, heads: &[Lv], mut steps: usize, mut visit: impl FnMut(Op, Range<Lv>)) -> Option<()> {
        let before_only = || self.prefix_in(self.segment_parents(self.segment_of(heads[0])));
        let Some(floor) = self.prefix_in(heads).or_else(|| (heads.len() == 1).then(before_only)?) else {
            return self.difference(&self.heads, heads, &mut steps, visit);
        };
        steps.checked_sub(self.segments.len() - self.segment_of(floor - 1) - 1)?;
        let mut reached = Walk::new(self.len);
        reached.add(heads.iter().filter(|&&lv| lv >= floor), true);
        let mut end = self.len;
        for (index, segment) in self.segments.iter().enumerate().rev() {
            count_step();
            let mut start = segment.lv.max(floor);
            if start >= end {
                break;
            }
            if let Some((top, _)) = reached.next_from(start) {
                reached.skip_from(start);
                reached.add(self.segment_parents(index).iter().filter(|&&parent| parent >= floor), true);
                start = top + 1;
            }
            if start < end {
                visit(segment.op(start), start..end);
            }
            end = segment.lv;
        }
        Some(())
    }

    /// How many operations this replica held when its heads were those among `heads`, if they ever were. A client's
    /// base is nearly always such a version with its own last change added, and then no older change needs a look.
    pub fn prefix_in(&self, heads: &[Lv]) -> Option<Lv> {
        let mut prefixes = Prefix::among(heads);
        for &head in heads {
            let index = self.segment_of(head);
            let is_last = head + 1 == self.segment_end(index);
            prefixes.iter_mut().flatten().for_each(|prefix| prefix.note(head, &self.segments[index], is_last));
        }
        prefixes.iter().flatten().find_map(Prefix::len)
    }

    /// Visits in the same way what `outer` has and `inner` lacks, by walking both sets of ancestors until they meet.
    /// Gives up when it has used up its `looks` at changes and their parents.
    pub fn difference(
        &self,
        outer: &[Lv],
        inner: &[Lv],
        looks: &mut usize,
        mut visit: impl FnMut(Op, Range<Lv>),
    ) -> Option<()> {
        let mut walk = Walk::new(outer.iter().chain(inner).max().map_or(0, |top| top + 1));
        walk.add(outer, false);
        walk.add(inner, true);
        let (mut newest_shared, mut steps) = (FxHashMap::default(), 0u32);
        while walk.unshared > 0 {
            count_step();
            let (top, mut shared) = walk.next_from(0).expect("an unshared entry is queued");
            let index = self.segment_of(top);
            let start = self.segments[index].lv;
            let mut low = if shared { top + 1 } else { start };
            while let Some((lv, is_shared)) = walk.next_from(start) {
                if is_shared && !shared {
                    (shared, low) = (true, lv + 1);
                }
            }
            if low <= top {
                visit(self.segments[index].op(low), low..top + 1);
            }
            *looks = looks.checked_sub(self.segment_parents(index).len().max(1))?;
            walk.add(self.segment_parents(index), shared);
            if shared {
                newest_shared.entry(self.segments[index].chain).or_insert(low - 1);
            }
            steps += 1;
            if steps >= PATIENT_STEPS && steps.is_power_of_two() {
                self.share_by_chain(&mut walk, &mut newest_shared);
            }
        }
        Some(())
    }

    /// Marks waiting changes as shared where a descendant is known to be, without walking down to them.
    ///
    /// While a partition heals, a new change from one side names a change that lies far back on the other. But an
    /// operation is an ancestor of all later ones in its chain, and busy writers' chains are met at once. A writer who
    /// has stopped is found through those who built on them.
    fn share_by_chain(&self, walk: &mut Walk, newest_shared: &mut FxHashMap<ChainIx, Lv>) {
        const MOST_HOPS: usize = 16;
        let segment = |lv| &self.segments[self.segment_of(lv)];
        for lv in walk.waiting(true) {
            let newest = newest_shared.entry(segment(lv).chain).or_insert(lv);
            *newest = lv.max(*newest);
        }
        let is_shared = |&lv: &Lv| {
            let line =
                std::iter::successors(Some(lv), |&lv| Some(segment(lv).first_child).filter(|&child| child != Lv::MAX));
            line.take(MOST_HOPS).any(|lv| newest_shared.get(&segment(lv).chain).is_some_and(|&newest| newest >= lv))
        };
        let found: Vec<Lv> = walk.waiting(false).filter(is_shared).collect();
        walk.add(&found, true);
    }

    /// Whether `change` is among `heads` or their ancestors. Walks no further back than it, in order or in Lamport time.
    pub fn reaches(&self, heads: &[Lv], change: Lv) -> bool {
        let target = &self.segments[self.segment_of(change)];
        let time = target.clock + (change - target.lv);
        // Only a change without parents, whose time is zero, may have been bare.
        let saw_all = |segment: &Segment| segment.width == 1 || (time > 0 && segment.floor > change);
        let may_reach = |lv: &&Lv| **lv >= change;
        if heads.iter().filter(may_reach).any(|&head| saw_all(&self.segments[self.segment_of(head)])) {
            count_step();
            spend(4);
            return true;
        }
        let mut walk = Walk::new(heads.iter().max().map_or(0, |top| top + 1));
        walk.add(heads.iter().filter(may_reach), true);
        let child_of = |segment: &Segment| Some(segment.first_child).filter(|&child| child != Lv::MAX);
        let segment = |lv| &self.segments[self.segment_of(lv)];
        let line = std::iter::successors(child_of(target), |&lv| child_of(segment(lv)));
        let mut descendants = line.map(|lv| (lv, segment(lv).chain));
        let (mut steps, mut first_in_chain) = (0, FxHashMap::default());
        while let Some((top, _)) = walk.next_from(0) {
            count_step();
            spend(4);
            steps += 1;
            let index = self.segment_of(top);
            let start = self.segments[index].lv;
            // All that this replica held then, and all that came earlier in a chain, is among a change's ancestors.
            if start <= change || saw_all(&self.segments[index]) || self.segments[index].chain == target.chain {
                return true;
            }
            // Where writers always overlap none sees all. So a long walk also goes forward, until the two meet in a chain.
            if steps > PATIENT_STEPS {
                if let Some((child, chain)) = descendants.next() {
                    first_in_chain.entry(chain).or_insert(child);
                }
                if first_in_chain.get(&self.segments[index].chain).is_some_and(|&child| child <= top) {
                    return true;
                }
            }
            walk.skip_from(start);
            if self.segments[index].clock > time {
                walk.add(self.segment_parents(index).iter().filter(may_reach), true);
            }
        }
        false
    }
}
