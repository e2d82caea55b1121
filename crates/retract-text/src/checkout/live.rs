//! Reads the marks that can matter at a version, without passing the dead ones.
//!
//! Marks are never removed, and each of many edits in one word leaves a released claim. So a long list gets a *digest*:
//! a second list that leaves out what was dead when it was written. A digest belongs to the slots that it was made
//! for, and is written again when one of the marks that it left out comes back.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Checkout, Mark, MarkKind, MarkList, Marks, Standing};
use crate::history::History;
use crate::local::{ChainIx, Effect, Op, Ops, Slots, count_step};
use crate::snug::Snug;

/// A list up to this long is read as it is.
const SHORT_LIST: u32 = if cfg!(test) { 2 } else { 12 };
/// So many of the newest marks are never left out, since a step back or a Ctrl-Z soon revives them.
const NEWEST: usize = if cfg!(test) { 1 } else { 3 };
/// Digests are numbered down from here, and lists up from one.
const FIRST_DIGEST: MarkList = MarkList::MAX >> super::Fragment::FLAG_BITS;
const MOST_ENTRIES: usize = FIRST_DIGEST as usize / 8;
pub(super) const MOST_MARKS: usize = FIRST_DIGEST as usize - MOST_ENTRIES;

#[derive(Clone, Copy, Debug)]
struct Entry {
    /// Its `next` is the rest of the digest.
    mark: Mark,
    /// The whole list that starts with this mark.
    whole: MarkList,
    /// How many more marks may go on top before the dead ones are sifted out again.
    room: u32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Digests {
    entries: Vec<Entry>,
    /// The marks that digests leave out, each with the oldest list that starts with one of them.
    left_out: BTreeMap<(Op, MarkKind), MarkList>,
    /// By chain, the operation from which on none has ever been left out. Steps mostly pass only those.
    whole_from: FxHashMap<ChainIx, u32>,
}

impl Digests {
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + self.left_out.len() * size_of::<(Op, MarkKind, MarkList)>()
    }

    #[inline(always)]
    fn get(&self, list: MarkList) -> Option<&Entry> {
        self.entries.get((FIRST_DIGEST - list) as usize)
    }

    fn push(&mut self, entry: Entry) -> MarkList {
        self.entries.push_snug(entry);
        FIRST_DIGEST + 1 - self.entries.len() as MarkList
    }

    #[inline(always)]
    pub fn leave_out_any(&self) -> bool {
        !self.left_out.is_empty()
    }
}

impl Marks {
    /// The list that a fragment's marks stand for.
    #[inline(always)]
    pub fn whole(&self, list: MarkList) -> MarkList {
        self.digests.get(list).map_or(list, |entry| entry.whole)
    }

    /// Newest first, each mark that acts or is absent, and each deletion that is not withdrawn. Which of the others
    /// come too differs between replicas, so the caller must test the standing of each.
    #[inline(always)]
    pub fn live(&self, mut list: MarkList) -> impl Iterator<Item = Mark> + Clone {
        std::iter::from_fn(move || {
            let digested = || self.digests.get(list).inspect(|_| count_step()).map(|entry| entry.mark);
            let mark = self.head(list).or_else(digested)?;
            list = mark.next;
            Some(mark)
        })
    }

    /// The operations among those that mark slot `n` in one way.
    #[inline(always)]
    pub fn live_of_kind(&self, list: MarkList, n: u32, kind: MarkKind) -> impl Iterator<Item = Op> + Clone {
        self.live(list).filter(move |mark| mark.kind == kind).map(move |mark| mark.op(n))
    }

    /// Those that delete or cover slot `n`.
    #[inline(always)]
    pub fn live_hiders(&self, list: MarkList, n: u32) -> impl Iterator<Item = (MarkKind, Op)> + Clone {
        self.live(list).filter(Mark::hides).map(move |mark| (mark.kind, mark.op(n)))
    }

    /// Newest first and each with its whole list: all marks back to list `floor`, and then the live ones.
    fn numbered(&self, list: MarkList, floor: MarkList) -> Vec<(MarkList, Mark)> {
        let (mut marks, mut next) = (Vec::new(), self.whole(list));
        let floor = if next == list { 0 } else { floor };
        let mut lacks_keep = false;
        while let Some(mark) = self.head(next).filter(|_| next >= floor || lacks_keep) {
            marks.push((std::mem::replace(&mut next, mark.next), mark));
            lacks_keep = mark.kind == MarkKind::Excuse;
        }
        let entries = std::iter::successors(self.digests.get(list), |entry| self.digests.get(entry.mark.next));
        marks.extend(entries.filter(|entry| entry.whole <= next).map(|entry| (entry.whole, entry.mark)));
        marks
    }
}

impl Checkout {
    /// The marks of some slots of one fragment, once `mark` is put before those that it has as its `next`.
    #[inline]
    pub(super) fn with_mark(&mut self, slots: Slots, mark: Mark) -> MarkList {
        let Some(&Entry { whole, room, .. }) = self.marks.digests.get(mark.next) else {
            let list = self.marks.list_of(mark);
            let is_long = mark.next != 0 && self.marks.iter(list).nth(SHORT_LIST as usize).is_some();
            return if is_long { self.digest(slots, list, 0) } else { list };
        };
        let whole = self.marks.list_of(Mark { next: whole, ..mark });
        if self.marks.digests.entries.len() >= MOST_ENTRIES {
            return whole;
        }
        let list = self.marks.digests.push(Entry { mark, whole, room: room.saturating_sub(1) });
        if room == 0 { self.digest(slots, list, MarkList::MAX) } else { list }
    }

    /// Whether a mark is in this version, and neither acts nor is a deletion that an undo could bring back.
    pub fn is_dead(&self, kind: MarkKind, op: Op) -> bool {
        match self.standing(op) {
            Standing::Absent | Standing::InEffect => false,
            standing if kind == MarkKind::Delete => standing == Standing::Withdrawn,
            _ => !self.acts(kind, op),
        }
    }

    /// A new digest of the marks of some slots. What their old one left out stays out if it is older than `floor`.
    #[inline(never)]
    fn digest(&mut self, slots: Slots, list: MarkList, floor: MarkList) -> MarkList {
        if self.marks.digests.entries.len() >= MOST_ENTRIES {
            return self.marks.whole(list);
        }
        let marks = self.marks.numbered(list, floor);
        let mut own = marks.iter().filter(|(_, mark)| mark.kind != MarkKind::Excuse);
        let newest = own.nth(NEWEST - 1).map_or(0, |&(whole, _)| whole);
        let (mut next, mut len, mut is_dead) = (0, 0, false);
        for &(whole, mark) in marks.iter().rev() {
            count_step();
            let op = mark.op(slots.start);
            // An excuse shares the fate of the keep before it.
            if mark.kind != MarkKind::Excuse {
                is_dead = whole < newest && (mark.step == 0 || slots.len() == 1) && self.is_dead(mark.kind, op);
                if is_dead {
                    let oldest = self.marks.digests.left_out.entry((op, mark.kind)).or_insert(whole);
                    *oldest = whole.min(*oldest);
                    let from = self.marks.digests.whole_from.entry(op.chain).or_default();
                    *from = (op.seq + 1).max(*from);
                }
            }
            if !is_dead {
                // Sifting waits until a digest has doubled, so that many live marks are not copied again and again.
                len += 1;
                let room = len.max(SHORT_LIST / 2);
                next = self.marks.digests.push(Entry { mark: Mark { next, ..mark }, whole, room });
            }
        }
        next
    }

    /// Gives some slots new digests, which have every live mark back to list `floor`.
    pub(super) fn digest_again(&mut self, mut slots: Slots, floor: MarkList) {
        while !slots.is_empty() {
            let at = self.tree.find(slots.first());
            let fragment = self.tree.get(at);
            let part = Slots { end: slots.end.min(fragment.slots.end), ..slots };
            if self.marks.iter(fragment.marks()).nth(SHORT_LIST as usize).is_some() {
                let marks = self.digest(part, fragment.marks(), floor);
                self.tree.update(at, part, |fragment| fragment.set_marks(marks));
            }
            slots.start = part.end;
        }
    }

    /// Puts back into the digests those marks of some operations that are no longer dead.
    #[cold]
    pub(super) fn revive(&mut self, history: &History, changed: &[Ops]) {
        let (mut slots, mut floor) = (SmallVec::<[Slots; 4]>::new(), MarkList::MAX);
        for &Ops { chain, start, end } in changed.iter().filter(|ops| !ops.is_empty()) {
            if self.marks.digests.whole_from.get(&chain).is_none_or(|&from| from <= start) {
                continue;
            }
            let [from, to] = [start, end].map(|seq| (Op { chain, seq }, MarkKind::Delete));
            let left_out = self.marks.digests.left_out.range(from..to).map(|(&mark, _)| mark);
            for (op, kind) in left_out.filter(|&(op, kind)| !self.is_dead(kind, op)).collect::<Vec<_>>() {
                floor = self.marks.digests.left_out.remove(&(op, kind)).map_or(floor, |oldest| oldest.min(floor));
                history.chain(chain).each_effect(op.seq..op.seq + 1, |_, effect| {
                    if let Effect::Delete(marked) | Effect::Cover(marked) | Effect::Keep(marked) = effect {
                        slots.push(marked);
                    }
                });
            }
        }
        Slots::normalize(slots).into_iter().for_each(|slots| self.digest_again(slots, floor));
    }

    /// Panics unless each digest has all of its list that is not dead, in order.
    pub(super) fn assert_digests(&self) {
        for fragment in self.tree.fragments().filter(|one| self.marks.whole(one.marks()) != one.marks()) {
            for n in fragment.slots.start..fragment.slots.end {
                let living = |marks: Vec<Mark>| {
                    let mut is_dead = false;
                    let lives = |&(kind, op): &(MarkKind, Op)| {
                        is_dead = if kind == MarkKind::Excuse { is_dead } else { self.is_dead(kind, op) };
                        !is_dead
                    };
                    marks.iter().rev().map(|mark| (mark.kind, mark.op(n))).filter(lives).collect::<Vec<_>>()
                };
                let list = fragment.marks();
                assert_eq!(living(self.marks.live(list).collect()), living(self.marks.iter(list).collect()));
            }
        }
    }
}
