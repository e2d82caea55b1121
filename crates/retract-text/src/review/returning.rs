//! How a choice brings back what others deleted. Other runs' edits in that text can still be taken back afterwards.

use rustc_hash::{FxHashMap, FxHashSet};

use super::survey::{Survey, Traced};
use super::window::Cell;
use crate::change::Role;
use crate::checkout::{Form, MarkKind, OpSet, Standing};
use crate::local::{Effect, Link, Op, Slot, Slots};

/// Each writer takes an operation, and replicas compare racing choices about a run with each other. Past this many, one edit
/// speaks for its run. A passage that still has too many, or has over this many stretches of text, comes back for good.
const MOST_OPERATIONS: usize = 512;
const MOST_STRETCHES: usize = 4096;

/// Some slots to keep in spite of some hiders, while a writer is in effect if one is named.
pub(super) struct Kept {
    slots: Slots,
    hiders: Vec<Op>,
    writer: Option<Op>,
}

impl Survey<'_> {
    /// The effects that show some cells for good, and those of one more operation for each edit whose words must still go
    /// with it. They also stand for what those have `replaced`. So many operations are `spent` on the run's choices already.
    pub fn showing(
        &self,
        passage: &Traced,
        shows: &[usize],
        replaced: Option<Vec<Kept>>,
        spent: usize,
    ) -> (Vec<Effect>, Vec<Vec<Effect>>) {
        let (view, cells) = (self.scene.view, &self.window(passage).cells);
        let alike = |&a: &usize, &b: &usize| {
            let next = Slot { n: cells[a].slot.n + 1, ..cells[a].slot };
            cells[b].slot == next
                && cells[a].marks == cells[b].marks
                && cells[a].like_its_neighbours
                && self.revertible(cells[a].writer) == self.revertible(cells[b].writer)
        };
        let kept = |row: &[usize]| {
            let Cell { slot, marks, writer, .. } = cells[row[0]];
            Kept {
                slots: Slots { chain: slot.chain, start: slot.n, end: slot.n + row.len() as u32 },
                hiders: view.marks().hiders(marks, slot.n).map(|(_, op)| op).collect(),
                writer: self.revertible(writer),
            }
        };
        let is_held = |row: &[usize]| {
            view.standing(cells[row[0]].writer) == Standing::Reverted && !self.scene.scope.owns(cells[row[0]].writer)
        };
        // What a correction holds stays with that, also when its writer is taken back.
        let held = |row: &[usize]| {
            let Cell { slot, marks, writer, .. } = cells[row[0]];
            let keeps = view
                .marks()
                .of_kind(marks, slot.n, MarkKind::Keep)
                .filter(|_| self.revertible(writer).is_some() || is_held(row));
            let mut claims: Vec<Op> =
                keeps.filter_map(|op| self.revertible(op)).filter(|&op| !self.is_later(passage, op)).collect();
            claims.sort_by(|a, b| view.history.by_age(a, b));
            claims.dedup();
            claims.into_iter().map(|claim| Kept { writer: Some(claim), ..kept(row) }).collect::<Vec<_>>()
        };
        let rows = || shows.chunk_by(alike);
        let written = rows().filter(|row| !is_held(row) || held(row).is_empty());
        let mut all: Vec<Kept> = written.map(kept).chain(rows().flat_map(held)).collect();
        let is_few = |all: &[Kept]| {
            spent + all.iter().filter_map(|it| it.writer).collect::<FxHashSet<Op>>().len() <= MOST_OPERATIONS
        };
        let is_read = replaced.map(|replaced| all.extend(replaced)).is_some();
        if !is_few(&all) {
            let mut first = FxHashMap::default();
            for writer in all.iter_mut().filter_map(|it| it.writer.as_mut()) {
                *writer = *first.entry(view.history.chain(writer.chain).run).or_insert(*writer);
            }
        }
        if !is_read || !is_few(&all) {
            all.iter_mut().for_each(|it| it.writer = None);
        }
        let (mut firm, mut bound) = (Vec::new(), Vec::<Vec<Effect>>::new());
        for Kept { slots, mut hiders, writer } in all {
            let effects = match writer.map(|op| Effect::Op(Link::Needs, op)) {
                None => &mut firm,
                Some(needs) => {
                    let index = bound.iter().position(|it| it[0] == needs).unwrap_or(bound.len());
                    bound.extend((index == bound.len()).then(|| vec![needs]));
                    &mut bound[index]
                }
            };
            hiders.sort_by(|a, b| view.history.by_age(a, b));
            effects.push(Effect::Keep(slots));
            effects.extend(hiders.into_iter().map(Effect::Excuse));
        }
        (firm, bound)
    }

    /// The edit of a third run that has deleted an old cell, if only a correction's claim still shows that. A choice hides it
    /// for just as long as that edit stands.
    pub fn earlier_deleter(&self, passage: &Traced, cell: &Cell) -> Option<Op> {
        let view = self.scene.view;
        (!cell.soft && !self.is_later(passage, cell.writer) && !self.scene.scope.owns(cell.writer)).then_some(())?;
        let deleters = view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete);
        deleters.filter_map(|op| self.revertible(op)).min_by(|a, b| view.history.by_age(a, b))
    }

    /// An edit, if it is in effect and a revert of another run could take it back.
    pub fn revertible(&self, op: Op) -> Option<Op> {
        let (view, history) = (self.scene.view, self.scene.view.history);
        let is_edit = history.chain(op.chain).edits_text && history.run_of(op.chain).opening.role != Role::Import;
        (is_edit && !self.scene.scope.owns(op) && view.standing(op) == Standing::InEffect).then_some(op)
    }

    /// What earlier edits and the writers of some cells deleted in the gaps beside those, to be hidden by nothing newer.
    /// `None` if there is too much to look at.
    pub fn replaced(&self, passage: &Traced, shows: &[usize]) -> Option<Vec<Kept>> {
        let (view, cells, nobody) = (self.scene.view, &self.window(passage).cells, OpSet::default());
        let run = |op: Op| view.history.chain(op.chain).run;
        let runs: FxHashSet<_> = shows.iter().filter_map(|&it| self.revertible(cells[it].writer)).map(run).collect();
        if shows.is_empty() {
            return Some(Vec::new());
        }
        let shown = OpSet::of_slots(shows.iter().map(|&it| cells[it].slot.into()));
        let [first, last] = [shows[0], shows[shows.len() - 1]].map(|it| cells[it].slot);
        let mut is_past = false;
        let after = view.stretches(view.point_before(first), true, &nobody).take_while(|it| {
            is_past |= it.slots.overlap(last.into()) > 0;
            !is_past || !it.visible || it.slots.overlap(last.into()) > 0
        });
        let before = view.stretches(view.point_before(first), false, &nobody).take_while(|it| !it.visible);
        let mut replaced: Vec<Kept> = Vec::new();
        for (count, stretch) in before.chain(after).enumerate() {
            if count == MOST_STRETCHES {
                return None;
            }
            let is_text = !stretch.visible && stretch.form == Form::Text;
            for slot in stretch.slots.each().filter(|&slot| is_text && !shown.wrote(slot)) {
                let writer = view.history.writer(slot);
                let is_theirs = |op: &Op| {
                    self.revertible(*op).is_some() && (runs.contains(&run(*op)) || !self.is_later(passage, *op))
                };
                let mut deleters = view.marks().of_kind(stretch.marks, slot.n, MarkKind::Delete).filter(is_theirs);
                let Some(deleter) = deleters.next() else { continue };
                let is_newer =
                    |op: &Op| run(*op) != run(deleter) && (self.scene.scope.owns(*op) || self.is_later(passage, *op));
                let all = view.marks().hiders(stretch.marks, slot.n).map(|(_, op)| op);
                let hiders: Vec<Op> = all.filter(is_newer).collect();
                if hiders.is_empty() || view.standing(writer) != Standing::InEffect || self.scene.scope.owns(writer) {
                    continue;
                }
                // A correction's claim may excuse its deleter, and then only those hide it.
                let counts = |kind, op| view.acts(kind, op) && (kind == MarkKind::Keep || !hiders.contains(&op));
                if view.marks().shows(stretch.marks, slot.n, true, counts) {
                    continue;
                }
                let (writer, slots) = (self.revertible(writer), slot.into());
                if !replaced
                    .last_mut()
                    .is_some_and(|it| it.hiders == hiders && it.writer == writer && it.slots.join(slots))
                {
                    replaced.push(Kept { slots, hiders, writer });
                }
            }
        }
        Some(replaced)
    }
}
