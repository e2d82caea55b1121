//! Edits that were made away from a passage are no corrections of it, also once someone has cut the text between.

use retract_prose::joins;
use rustc_hash::FxHashMap;

use super::lens::Edits;
use super::meter::spend;
use super::survey::{Survey, Traced};
use super::window::{Cells, Reading};
use crate::checkout::{MarkKind, Standing};
use crate::local::{Op, Ops, Slot};

/// What such an edit did to a cell.
#[derive(Clone, Copy)]
pub(super) struct Apart {
    pub by: Op,
    /// It wrote the cell, and a cut has taken that since.
    pub returns: bool,
}

impl Survey<'_> {
    /// The cells in a passage's reach that such edits deleted or wrote. An edit is judged once, at its nearest cell.
    pub fn apart(&self, passage: &Traced, base: &Reading) -> FxHashMap<usize, Apart> {
        let (view, window, Traced { core, margin, .. }) = (self.scene.view, self.window(passage), passage);
        let counts = |op: Op| view.standing(op) == Standing::InEffect && self.is_later(passage, op);
        let run = |op: Op| view.history.chain(op.chain).run;
        let edit = |op: Op| view.history.edit_of(op);
        let before_key = |key: Op| view.history.prev(key).map(edit);
        let with_deleters = |index: usize| {
            let cell = &window.cells[index];
            let deleters = view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete);
            (!cell.soft).then(|| (index, deleters.filter(|&op| !cell.visible && counts(op)).collect::<Edits>()))
        };
        let (before, after) = ((margin.start..core.start).rev(), core.end..margin.end);
        let mut apart = FxHashMap::default();
        spend(4 * margin.len());
        for outwards in
            [before.filter_map(with_deleters).collect(), after.filter_map(with_deleters).collect::<Vec<_>>()]
        {
            let steps = outwards.iter().enumerate();
            // For each edit, how far out its own deletion goes, or that of the key after it, and whose that is.
            let mut furthest = FxHashMap::default();
            for (step, key) in steps.clone().flat_map(|(step, (_, all))| all.iter().map(move |&op| (step, edit(op)))) {
                furthest.insert((key, false), (step, key));
                furthest.extend(before_key(key).map(|before| ((before, true), (step, key))));
            }
            // Who cut the nearest whole value, the nearest letter, and the nearest character.
            let (mut nearer, mut letter, mut nearest): (&[Op], &[Op], &[Op]) = (&[], &[], &[]);
            let mut verdicts = FxHashMap::default();
            for (step, (index, deleters)) in steps.take_while(|(_, (index, _))| passage.reach.contains(index)) {
                // Keys in a row are one cut. It is told from its author's earlier edits by going on beyond them.
                let goes_past = |op: Op, cut: Op| {
                    let row = [(edit(cut), false), (edit(cut), true)].into_iter();
                    let row = row.chain(before_key(edit(cut)).map(|before| (before, false)));
                    row.filter_map(|it| furthest.get(&it)).any(|&(reached, key)| {
                        reached >= step && view.history.by_age(&op, &key).is_lt() && key != edit(op)
                    })
                };
                let mut is_apart = |op: Op| {
                    let is_other = |cut: Op| run(cut) != run(op) || nearest.iter().any(|&cut| goes_past(op, cut));
                    let stood = |&cut: &Op| !self.scene.past.saw(op, cut) && edit(cut) != edit(op) && is_other(cut);
                    *verdicts
                        .entry(edit(op))
                        .or_insert_with(|| !nearer.is_empty() && nearer.iter().all(stood) && !self.wrote_in_passing(op))
                };
                let cell = &window.cells[*index];
                let away: Edits = deleters.iter().copied().filter(|&op| is_apart(op)).collect();
                if let Some(by) = away.into_iter().max_by(|a, b| view.history.by_age(a, b)) {
                    apart.insert(*index, Apart { by, returns: false });
                } else {
                    if base.has(*index) {
                        letter = if cell.char.is_whitespace() { letter } else { deleters };
                    } else if counts(cell.writer) && is_apart(cell.writer) {
                        apart.insert(*index, Apart { by: cell.writer, returns: !deleters.is_empty() });
                    }
                    nearest = if deleters.is_empty() { nearest } else { deleters };
                }
                let beyond = index + usize::from(*index >= core.end);
                let at = base.chars_in(&(beyond..beyond)).start;
                nearer = if joins(&base.chars[..at], &base.chars[at..]) { nearer } else { letter };
            }
        }
        apart
    }

    /// Whether an edit, or the key after it, wrote text that came and went after the revert. No window holds that, so it
    /// cannot return in place of what the edit deleted.
    fn wrote_in_passing(&self, op: Op) -> bool {
        let (view, history) = (self.scene.view, self.scene.view.history);
        let Ops { chain, start, end } = history.whole_edits(op.into());
        let follows = |next: &Op| {
            history.chain(next.chain).numbers::<true>().contains(&end)
                && history.prev(*next) == Some(Op { chain, seq: end - 1 })
        };
        let next = history.run_of(chain).chains.iter().map(|&chain| Op { chain, seq: end }).filter(follows);
        let has_gone = |slot: Slot| !view.fragment(view.point_before(slot).at).visible();
        let mut written =
            next.chain([Op { chain, seq: start }]).filter_map(|op| history.written(op.into()).each().next());
        self.scene.is_aware(op) && written.any(has_gone)
    }

    /// Whether the edit after one is a key in some cells, so that its author only passed through their spelling.
    pub fn is_typed_on(&self, passage: &Traced, op: Op, cells: &Cells) -> bool {
        let (view, window) = (self.scene.view, self.window(passage));
        let edit = |op: Op| view.history.edit_of(op);
        let is_next = |key: Op| view.history.prev(edit(key)).map(edit) == Some(edit(op));
        spend(passage.margin.len());
        let mut touched = passage.margin.clone().filter(|&index| {
            let cell = &window.cells[index];
            !cell.soft
                && view.marks().of_kind(cell.marks, cell.slot.n, MarkKind::Delete).chain([cell.writer]).any(is_next)
        });
        touched.next().is_some_and(|index| cells.contains(&index)) && touched.next().is_none()
    }
}
