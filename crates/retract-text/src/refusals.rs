//! The changes that people have taken back near some places, so that an agent need not make them again.

use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::checkout::{MarkKind, Standing, View, Watch};
use crate::history::Level;
use crate::local::{Op, Slot};
use crate::{AuthorKind, Document, Error, Hunk, RunId, Version};

/// An edit may take in the blanks and marks beside what it names.
const BESIDE: usize = 8;
/// Text that has been edited more often than this is looked at no further.
const MOST_FRAGMENTS: usize = 50_000;
/// Stands for a reference or a picture in a Word document. All read alike, so no hunk shows that two have changed places.
const OBJECT: char = '\u{fffc}';

/// What undoing a person's revert of one run would change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refused {
    pub revert: RunId,
    /// Stretches in scalar values, in order, each with what it would become.
    pub changes: Changes,
    /// Where the text's objects are, in the order in which they would stand. Empty unless it would move one.
    pub objects: Vec<usize>,
    /// Someone has edited near the places since, which can hide what the revert took back: see [`Document::taken_by`].
    pub is_written_over: bool,
}

type Changes = Vec<(Range<usize>, String)>;

/// What a revert took back, in the text that it left.
pub struct Taken {
    pub text: String,
    pub changes: Changes,
    /// What makes a base of that text.
    pub later: Changes,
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
        let (mut ops, mut newest) = (BTreeSet::new(), 0);
        for (_, fragment) in places.iter().flat_map(around).take(MOST_FRAGMENTS).filter(|it| !it.1.slots.is_empty()) {
            for n in [fragment.slots.start, fragment.slots.end - 1] {
                let writer = view.history.writer(Slot { chain: fragment.slots.chain, n });
                let edits = view.marks().of_kind(fragment.marks(), n, MarkKind::Delete).chain([writer]);
                for op in edits {
                    ops.extend((view.standing(op) == Standing::Reverted).then_some(op));
                    newest = newest.max(view.history.lv(op));
                }
            }
        }
        let held = BTreeSet::from_iter(ops.into_iter().filter_map(|op| view.refusal_of(op)));
        let has_objects = !held.is_empty() && view.history.attachment().is_some();
        let offsets = FxHashMap::from_iter(if has_objects { view.objects() } else { Vec::new() });
        let lift = |(revert, levels): (RunId, Vec<Level>)| {
            let (history, present) = (&self.history, &mut self.present);
            present.suppose_levels(history, &levels, &mut Watch::Nothing);
            let lifted = history.attachment().map(|_| present.view(history).objects()).unwrap_or_default();
            let hunks = present.hunks_undone_by(|present, watch| present.suppose_levels(history, &[], watch));
            let mut objects = Vec::from_iter(lifted.iter().filter_map(|(slot, _)| Some(back.of(*offsets.get(slot)?))));
            if objects.is_sorted() {
                objects.clear();
            }
            let is_written_over = history.find_run(revert).is_ok_and(|it| history.lv(history.opening(it)) < newest);
            let at_base = |(at, new): (Range<usize>, String)| {
                let then = back.of(at.start)..back.of(at.end);
                (then.start + at.len() == then.end).then_some((then, new))
            };
            let changes = hunks.into_iter().map(stretches).filter_map(at_base).collect();
            Refused { revert, changes, objects, is_written_over }
        };
        Ok(held.into_iter().map(lift).collect())
    }

    /// Unlike an undo, this shows the words that later edits have overwritten. Costs in proportion to the changes since.
    pub fn taken_by(&mut self, revert: RunId, base: &Version) -> Result<Taken, Error> {
        let ((change, parents), base) = (self.step_of(revert, &[])?, self.cuts_at(base)?);
        let (history, present) = (&self.history, &mut self.present);
        let [later, changes] = [base, history.cuts(&parents)].map(|cuts| {
            present.look_at(history, cuts, &mut Watch::Nothing);
            let left = history.cuts(&[change]);
            let hunks = present.hunks_undone_by(|present, watch| _ = present.look_at(history, left, watch));
            hunks.into_iter().map(stretches).collect()
        });
        let text = self.view().text();
        self.look_at_present();
        Ok(Taken { text, changes, later })
    }
}

impl View<'_> {
    /// Each with its offset.
    fn objects(self) -> Vec<(Slot, usize)> {
        let slots = self.visible().flat_map(|fragment| fragment.slots.each());
        slots.zip(0..).filter(|&(slot, _)| self.history.char(slot) == OBJECT).collect()
    }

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
