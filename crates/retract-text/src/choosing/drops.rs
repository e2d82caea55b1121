//! The marks that a choice turns off, and how its operation stores them.
//!
//! First come the slots whose writers' marks are off. Then comes each run's `Drops`, with the edits that lose any mark,
//! and after it the slots at which their cuts are off.

use smallvec::SmallVec;

use crate::history::History;
use crate::local::{Effect, Link, Op, Operation, Ops, Slot, Slots, Span, Target};

type SlotSet = SmallVec<[Slots; 1]>;

#[derive(Default)]
pub(crate) struct Drops {
    pub(super) written: SlotSet,
    pub(super) cuts: Vec<(Target, SlotSet)>,
    /// The heads of the version that the reviewer chose on, if that is older than the choice's own.
    pub(super) previewed: Vec<Op>,
}

fn has<const OF_OPS: bool>(sorted: &[Span<OF_OPS>], one: Span<OF_OPS>) -> bool {
    sorted
        .get(sorted.partition_point(|it| (it.chain, it.end) <= (one.chain, one.start)))
        .is_some_and(|it| it.covers(one))
}

impl Drops {
    /// Each mark comes with whether it wrote its slot.
    pub(super) fn new(history: &History, marks: &[(Op, Slots, bool)]) -> Self {
        let mut cut = rustc_hash::FxHashMap::<_, Vec<Slots>>::default();
        marks.iter().filter(|it| !it.2).for_each(|it| cut.entry(history.chain(it.0.chain).run).or_default().push(it.1));
        let edits = Ops::normalize(marks.iter().map(|it| history.whole_edits(it.0.into())));
        let with_cuts = |edits: Target| {
            let slots = Slots::normalize(cut.remove(&edits.run).unwrap_or_default());
            (edits, slots)
        };
        Self {
            written: Slots::normalize(marks.iter().filter(|it| it.2).map(|it| it.1)),
            cuts: history.by_run(edits.into_vec(), false).into_iter().map(with_cuts).collect(),
            previewed: Vec::new(),
        }
    }

    pub(super) fn write(self, history: &mut History, operation: &mut Operation) {
        // Replicas number chains differently, and must write the same bytes.
        let in_order = |history: &History, mut slots: SlotSet| {
            slots.sort_by_key(|it| (history.chain(it.chain).name, it.start));
            slots.into_iter().map(Effect::Drop)
        };
        operation.effects.extend(self.previewed.into_iter().map(|head| Effect::Op(Link::Previewed, head)));
        operation.effects.extend(in_order(history, self.written));
        for (edits, slots) in self.cuts {
            operation.effects.push(Effect::Target(Link::Drops, history.intern(edits)));
            operation.effects.extend(in_order(history, slots));
        }
    }

    /// `None` unless the operation is such a choice.
    pub fn read(history: &History, choice: Op) -> Option<Self> {
        let mut own = Self::default();
        for &effect in history.effects(choice) {
            match effect {
                Effect::Op(Link::Previewed, head) => own.previewed.push(head),
                Effect::Target(Link::Drops, edits) => {
                    own.cuts.push((history.targets[edits as usize].clone(), SlotSet::new()))
                }
                Effect::Drop(slots) => own.cuts.last_mut().map_or(&mut own.written, |it| &mut it.1).push(slots),
                _ => {}
            }
        }
        for slots in own.cuts.iter_mut().map(|it| &mut it.1).chain([&mut own.written]) {
            *slots = Slots::normalize(slots.drain(..));
        }
        (!own.cuts.is_empty()).then_some(own)
    }

    pub fn slots(&self) -> impl Iterator<Item = Slots> {
        self.written.iter().chain(self.cuts.iter().flat_map(|it| &it.1)).copied()
    }

    /// Whether it has the mark by which a step wrote a slot, or cut it.
    pub fn has_mark(&self, step: Op, slot: Slot, wrote: bool) -> bool {
        let mut cuts = self.cuts.iter().filter(|it| has(&it.0.edits, step.into()));
        cuts.any(|(_, cut)| has(if wrote { &self.written } else { cut }, slot.into()))
    }

    /// Whether the reviewer had an edit in view, of those that the choice builds on.
    pub fn was_previewed(&self, history: &History, edit: Op) -> bool {
        self.previewed.is_empty() || self.previewed.iter().any(|&head| history.saw(head, edit))
    }
}
