//! The changes that people have taken back near some places, so that an agent need not make them again.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::checkout::{MarkKind, Standing, View, Watch};
use crate::history::Level;
use crate::local::{Op, Slot};
use crate::{AuthorKind, Document, Error, Hunk, RunId, Version};

/// An edit may take in the blanks and marks beside what it names.
const BESIDE: usize = 8;
/// Text that has been edited more often than this is looked at no further.
const MOST_FRAGMENTS: usize = 50_000;

/// What undoing a person's revert of one run would change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refused {
    pub revert: RunId,
    /// Stretches in scalar values, in order, each with what it would become.
    pub changes: Vec<(Range<usize>, String)>,
}

impl Document {
    /// The refusals that stand now and touch some stretches of the text at `base`. Their offsets are into that text.
    pub fn refusals_near(&mut self, base: &Version, places: &[Range<usize>]) -> Result<Vec<Refused>, Error> {
        let since = Vec::from_iter(self.hunks_since(base)?.into_iter().map(stretches));
        let (forth, back) = (Shift::new(&since, false), Shift::new(&since, true));
        let (view, len) = (self.view(), self.view().size().chars as usize);
        let around = |place: &Range<usize>| {
            let [start, end] = [forth.of(place.start).saturating_sub(BESIDE), forth.of(place.end) + BESIDE];
            view.fragments_in(start.min(end).min(len) as u32..end.min(len) as u32)
        };
        let mut ops = BTreeSet::new();
        for (_, fragment) in places.iter().flat_map(around).take(MOST_FRAGMENTS).filter(|it| !it.1.slots.is_empty()) {
            for n in [fragment.slots.start, fragment.slots.end - 1] {
                let writer = view.history.writer(Slot { chain: fragment.slots.chain, n });
                let edits = view.marks().of_kind(fragment.marks(), n, MarkKind::Delete).chain([writer]);
                ops.extend(edits.filter(|&op| view.standing(op) == Standing::Reverted));
            }
        }
        let held = BTreeSet::from_iter(ops.into_iter().filter_map(|op| view.refusal_of(op)));
        let lift = |(revert, levels): (RunId, Vec<Level>)| {
            let (history, present) = (&self.history, &mut self.present);
            present.suppose_levels(history, &levels, &mut Watch::Nothing);
            let hunks = present.hunks_undone_by(|present, watch| present.suppose_levels(history, &[], watch));
            let at_base = |(at, new): (Range<usize>, String)| {
                let then = back.of(at.start)..back.of(at.end);
                (then.start + at.len() == then.end).then_some((then, new))
            };
            Refused { revert, changes: hunks.into_iter().map(stretches).filter_map(at_base).collect() }
        };
        Ok(held.into_iter().map(lift).collect())
    }
}

impl View<'_> {
    /// The latest revert by a person that holds an edit, and the levels that would put that edit back.
    fn refusal_of(self, edit: Op) -> Option<(RunId, Vec<Level>)> {
        let history = self.history;
        let holds = |&target: &u32| {
            let named = &history.targets[target as usize];
            let has_edit = || history.target_ops(named).iter().any(|ops| ops.overlap(edit.into()) > 0);
            self.level(target) % 2 == 1 && !named.own && has_edit()
        };
        let targets = Vec::from_iter(history.run_of(edit.chain).targets.iter().copied().filter(holds));
        let reverts = targets.iter().flat_map(|&target| self.holding(target)).map(|op| history.run_of(op.chain));
        let by_people = reverts.filter(|revert| revert.opening.signature.kind != AuthorKind::Agent);
        let latest = by_people.max_by_key(|revert| (revert.opening.signature.time_ms, revert.id))?;
        Some((latest.id, targets.into_iter().map(|target| (target, self.level(target) + 1)).collect()))
    }
}

fn stretches(Hunk { at, removed, inserted }: Hunk) -> (Range<usize>, String) {
    (at.chars as usize..at.chars as usize + removed.chars().count(), inserted)
}

/// Takes offsets from one side of some changes to the other. It has the end of each change on both sides.
struct Shift(Vec<[usize; 2]>);

impl Shift {
    fn new(changes: &[(Range<usize>, String)], is_back: bool) -> Self {
        let ends = changes.iter().scan([0, 0], |[old, new], (at, text)| {
            (*old, *new) = (at.end, *new + (at.start - *old) + text.chars().count());
            Some(if is_back { [*new, *old] } else { [*old, *new] })
        });
        Self(ends.collect())
    }

    fn of(&self, offset: usize) -> usize {
        let passed = self.0.partition_point(|[from, _]| *from <= offset);
        self.0[..passed].last().map_or(offset, |[from, to]| offset - from + to)
    }
}
