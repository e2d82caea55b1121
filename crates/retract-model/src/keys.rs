//! Writes a splice, and works out which earlier keys and edits of its run it belongs with.

use std::cell::OnceCell;
use std::rc::Rc;

use retract_prose::Splice;

use crate::edits::{Atom, Edit, overlap};
use crate::order::Lean;
use crate::view::{Cell, Standing, View};
use crate::{Form, History, How, Mark, OpId, RunId, SlotId};

/// A derived space this near to a splice may no longer be needed after it, so it is first written as a slot.
const NEAR: usize = 2;

impl History {
    pub(crate) fn splice(&mut self, seen: Rc<View>, run: RunId, splice: &Splice, how: How) {
        let half = self.half(&seen, run, splice);
        let earlier = self.row_before(&seen, run, splice).filter(|_| how == How::Typed);
        let op = self.add_op(run, how, seen.clone());
        if let Some(earlier) = earlier {
            self.ops[op].row = [&self.ops[earlier].row[..], &[op]].concat();
        }
        let (range, mut cells) = (seen.cells_of(splice.at..splice.at + splice.delete), seen.cells.clone());
        for at in range.start.saturating_sub(NEAR)..cells.len().min(range.end + NEAR) {
            if cells[at].slot.is_none() {
                // It goes on the far side of any hidden text, so that typing may go anywhere in that.
                let free = self.gap(&seen, &seen.order, &cells[..at], &cells[at..]).free();
                let after = seen.order.slots[..if at < range.start { free.start } else { free.end }].last().copied();
                cells[at].slot = Some(self.write(op, after, ' ', Form::Soft, Lean::Free));
            }
        }
        cells[range.clone()].iter().filter_map(|cell| cell.slot).for_each(|slot| self.delete(op, slot));
        let typed = splice.insert.chars().map(|letter| Cell { letter, slot: None });
        cells.splice(range.clone(), typed);
        let typed = range.start..range.start + splice.insert.chars().count();
        self.place(op, &mut cells, typed.clone());
        (self.ops[op].caret, self.ops[op].half) = (cells[..typed.end].last().and_then(|cell| cell.slot), half);
        self.ops[op].members = self.ops[op].row.clone();
        self.mend(op);
        self.tie(op);
        if how == How::Restyled {
            let old = self.ops[op].deleted.first().copied().or(cells[..typed.start].last().and_then(|cell| cell.slot));
            self.ops[op].wrote.iter().for_each(|&slot| self.slots[slot].styles = old);
        }
    }

    /// Part of a word that is typed again as it was is no change. The key takes back the deletion, and its own letters.
    fn mend(&mut self, op: OpId) {
        let edit = self.edit_at(op);
        for atom in &edit.atoms {
            let ([old], [new]) = (&atom.old[..], &atom.new[..]) else { continue };
            let retyped = old.slots.iter().zip(&new.slots).filter(|_| old.text == new.text);
            for (&old, _) in retyped.clone().filter(|it| !new.slots.contains(it.0)) {
                let slot = &mut self.slots[old];
                slot.deleters.retain(|&it| it != op);
                slot.menders.extend(slot.deleters.iter().filter(|it| edit.ops.contains(it)).map(|&it| [op, it]));
                self.ops[op].deleted.retain(|&it| it != old);
                self.ops[op].edit.take();
            }
            for (&was, &is) in retyped.filter(|it| !old.slots.contains(it.1)) {
                self.delete(op, is);
                self.ops[op].caret = self.ops[op].caret.map(|caret| if caret == is { was } else { caret });
            }
        }
    }

    pub(crate) fn delete(&mut self, op: OpId, slot: SlotId) {
        self.slots[slot].deleters.push(op);
        self.ops[op].deleted.push(slot);
    }

    /// A key goes on from the run's last if it types or erases where that left the caret.
    fn row_before(&self, seen: &View, run: RunId, splice: &Splice) -> Option<OpId> {
        let is_nothing = |op: &OpId| seen.edits.iter().any(|edit| edit.atoms.is_empty() && edit.ops.contains(op));
        let last = (0..self.ops.len()).rfind(|&op| seen.has(op) && self.ops[op].run == run && !is_nothing(&op))?;
        let is_at_caret = [splice.delete, splice.delete.saturating_sub(1)].into_iter().any(|by| {
            let before = &seen.cells[..seen.cells_of(splice.at + by..splice.at + by).start];
            before.last().map(|cell| cell.slot) == self.ops[last].caret.map(Some)
        });
        let is_whole = self.ops[last].members.iter().all(|&op| seen.standing(op) == Standing::InEffect);
        let goes_on =
            is_at_caret && !self.is_singled_out(&seen.version, last) && self.ops[last].how == How::Typed && is_whole;
        (goes_on && self.is_undisturbed(&self.edit_at(last), seen, &[])).then_some(last)
    }

    /// Whether an edit may be read anew with later keys: it is a change, nobody has since worked inside it, it reads as
    /// it did, and no hold of its own bites. The keys of `row` do not count.
    fn is_undisturbed(&self, edit: &Edit, seen: &View, row: &[OpId]) -> bool {
        let slots = |edit: &Edit| edit.atoms.iter().flat_map(Atom::slots).collect::<Vec<_>>();
        let is_inside = |other: &Rc<Edit>| {
            let is_new = !self.saw(edit.last(), other.last()) && !row.contains(&other.last());
            is_new
                && edit
                    .span(&seen.order)
                    .is_some_and(|span| other.atoms.iter().any(|it| overlap(&it.span(&seen.order), &span)))
        };
        let change = self.ops[edit.last()].change;
        let is_news = |it: usize| it != change && seen.version.has(it) && !self.changes[change].base.has(it);
        let is_latest = seen.ops.last() == Some(&edit.last()) && !(0..self.changes.len() - 1).any(is_news);
        edit.changes().next().is_some()
            && !edit.changes().any(|atom| self.parting(atom).is_some())
            && !seen.held.holders.contains(&edit.last())
            && edit.changes().all(|atom| atom.acts(seen))
            && (is_latest
                || !seen.edits.iter().any(is_inside) && slots(&self.read(&edit.ops, seen, row)) == slots(edit))
    }

    /// A row absorbs the undisturbed edits of its run whose values it changes, or that are the other half of a cut and
    /// an insertion at one place. It is tied to the disturbed ones, to those that it writes against, and to those
    /// beside it in its change.
    fn tie(&mut self, op: OpId) {
        let (seen, mut members) = (self.ops[op].seen.clone(), self.ops[op].row.clone());
        let row = self.edit_at(op);
        let mut ties = Vec::new();
        let is_other = |it: &&OpId| self.ops[**it].run == row.run && !row.ops.contains(it);
        let others: Vec<OpId> = seen.ops.iter().filter(is_other).copied().collect();
        let others = self.edits(&others, |op| seen.standing(op));
        let previous = others.iter().rfind(|edit| !edit.atoms.is_empty()).map(|edit| edit.last());
        for other in others.iter().filter(|it| !seen.is_out(it.last())) {
            let Some(span) = other.span(&row.order).filter(|_| row.changes().next().is_some()) else { continue };
            let is_changed = row.values(false).any(|word| other.values(true).any(|it| it == word));
            let is_against = row.flanks().iter().flatten().any(|&word| other.values(true).any(|it| it == word));
            let is_beside =
                (is_against || overlap(&row.reach(), &span)) && !adds_a_sentence(other) && !adds_a_sentence(&row);
            let is_only = |edit: &Edit, new: bool| edit.has_values(new) && !edit.has_values(!new);
            let is_pair = is_beside
                && (is_only(other, false) && is_only(&row, true) && self.has_same_flanks(other, &row)
                    || is_only(other, true) && is_only(&row, false) && previous == Some(other.last()));
            let is_one_change = self.ops[other.last()].change == self.ops[op].change;
            let is_erased = |&(by, slot): &Mark| {
                self.slots[slot].writer == by
                    && row.side(false).any(|it| it.slots.contains(&slot))
                    && !row.side(true).any(|it| it.slots.contains(&slot))
            };
            let is_erased = other.changes().flat_map(|atom| &atom.marks).all(is_erased)
                && !seen.held.holders.contains(&other.last());
            let is_typed = [op, other.last()].iter().all(|&it| self.ops[it].how != How::Pasted);
            if self.is_singled_out(&seen.version, other.last()) {
                ties.extend(is_changed.then_some(other.last()));
            } else if is_typed && (is_erased || (is_changed || is_pair) && self.is_undisturbed(other, &seen, &row.ops))
            {
                members.extend(&other.ops);
                ties.extend(&self.ops[other.last()].ties);
            } else if is_changed || is_pair || is_beside && (is_one_change || is_against && row.has_values(true)) {
                ties.push(other.last());
            }
        }
        members.sort_unstable();
        members.dedup();
        self.ops[op].edit = if members == row.ops { OnceCell::from(row) } else { OnceCell::new() };
        (self.ops[op].members, self.ops[op].ties) = (members, ties);
    }

    fn has_same_flanks(&self, one: &Edit, other: &Edit) -> bool {
        one.flanks() == other.flanks()
    }
}

fn adds_a_sentence(edit: &Edit) -> bool {
    !edit.has_values(false) && edit.side(true).any(|word| word.is_stop())
}
