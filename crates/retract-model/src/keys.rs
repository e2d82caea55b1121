//! Writes a splice, and works out which earlier keys and edits of its run it belongs with.

use std::cell::OnceCell;
use std::rc::Rc;

use retract_prose::{Splice, is_letter};

use crate::edits::{Atom, Edit, Word, overlap};
use crate::view::{Cell, Standing, View};
use crate::{History, How, Mark, OpId, RunId, SlotId};

impl History {
    pub(crate) fn splice(&mut self, seen: Rc<View>, run: RunId, splice: &Splice, how: How) {
        let half = self.half(&seen, run, splice);
        let earlier = self.row_before(&seen, run, splice).filter(|_| how == How::Typed);
        let op = self.add_op(run, how, seen.clone());
        if let Some(earlier) = earlier {
            self.ops[op].row = [&self.ops[earlier].row[..], &[op]].concat();
        }
        let (cells, typed) = self.write_splice(op, splice);
        (self.ops[op].caret, self.ops[op].half) = (sides(&cells, typed.end), half);
        self.ops[op].members = self.ops[op].row.clone();
        self.tie(op);
        if how == How::Restyled {
            let old = self.ops[op].deleted.first().copied().or(cells[..typed.start].last().and_then(|cell| cell.slot));
            self.ops[op].wrote.iter().for_each(|&slot| self.slots[slot].styles = old);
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
            let sides = sides(&seen.cells, seen.cells_of(splice.at + by..splice.at + by).start);
            let [left, right] = self.ops[last].caret;
            // What is to its left may have changed, but not by a whole row since.
            let is_since = |slot: SlotId| self.saw(self.ops[self.slots[slot].writer].row[0], last);
            left.is_some() && sides[0] == left
                || right.is_some() && sides[1] == right && !sides[0].is_some_and(is_since)
        });
        let is_whole = self.ops[last].members.iter().all(|&op| seen.standing(op) == Standing::InEffect);
        if !is_at_caret || !is_whole || self.ops[last].how != How::Typed || self.is_singled_out(&seen.version, last) {
            return None;
        }
        // A hold that bites may lapse only because a key frees the word that it was typed against. So a key that
        // deletes ends the row, unless it only shortens a word that the row typed.
        let edit = seen.edits.iter().find(|edit| edit.last() == last)?;
        let own = |at: usize| seen.slots().nth(at).flatten().filter(|&it| edit.ops.contains(&self.slots[it].writer));
        let is_slip = splice.delete == 1
            && own(splice.at).is_some()
            && own(splice.at.wrapping_sub(1)).is_some_and(|it| is_letter(self.slots[it].letter))
            && !edit.values(true).any(|word| word.text.contains(char::is_whitespace));
        let bites = seen.held.holders.contains(&last) && (splice.delete > 0 && !is_slip || edit.types_back());
        (!bites && !self.is_entered(edit, &self.ops[last].row, seen, &[])).then_some(last)
    }

    /// Whether another edit has since changed only words that some keys wrote, and at their end, has marked within their marks on one
    /// atom, has split a word that they ended or erased in one that they split, or has built on them and been taken back.
    fn is_entered(&self, edit: &Edit, ops: &[OpId], seen: &View, row: &[OpId]) -> bool {
        let rank = |mark: &Mark| seen.order.rank[mark.1];
        let ends_in_own = |word: &Word| word.slots.last().is_some_and(|&it| ops.contains(&self.slots[it].writer));
        let splits = |atom: &Atom| atom.new.iter().filter(|word| word.is_value()).count() > 1;
        let enters = |atom: &Atom, own: &Atom| match atom.acts(seen) {
            true if splits(atom) && atom.old.iter().any(|word| own.new.contains(word) && ends_in_own(word)) => true,
            true if splits(own)
                && atom.marks.iter().any(|it| {
                    self.slots[it.1].writer != it.0 && own.new.iter().any(|word| word.slots.contains(&it.1))
                }) =>
            {
                true
            }
            true => atom.marks.iter().filter(|mark| !self.saw(edit.last(), mark.0)).map(rank).any(|at| {
                let own = || own.marks.iter().filter(|it| ops.contains(&it.0)).map(rank);
                own().any(|it| it <= at) && own().any(|it| it >= at)
            }),
            false => overlap(&own.span(&seen.order), &atom.span(&seen.order)),
        };
        let mut others = seen.edits.iter().filter(|it| !self.saw(edit.last(), it.last()) && !row.contains(&it.last()));
        let is_own = |word: &Word| {
            word.slots.iter().all(|&slot| ops.contains(&self.slots[slot].writer))
                && edit.atoms.iter().any(|atom| atom.old.is_empty() && atom.new.contains(word))
        };
        let changes = |other: &Edit| {
            !self.saw(edit.last(), other.ops[0])
                && other.has_values(false)
                && other.values(false).all(is_own)
                && !other.values(true).any(ends_in_own)
        };
        others.any(|it| changes(it) || it.atoms.iter().any(|atom| edit.atoms.iter().any(|own| enters(atom, own))))
    }

    /// Whether an edit may be read anew with a later row: it reads as it did, and no hold of its own bites.
    fn is_undisturbed(&self, edit: &Edit, seen: &View, row: &[OpId]) -> bool {
        let slots = |edit: &Edit| edit.atoms.iter().flat_map(Atom::slots).collect::<Vec<_>>();
        !seen.held.holders.contains(&edit.last())
            && edit.changes().all(|atom| atom.acts(seen))
            && !self.is_entered(edit, &edit.ops, seen, row)
            && slots(&self.read(&edit.ops, seen, row)) == slots(edit)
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
        let others: Vec<_> = self
            .edits(&others, |op| seen.standing(op))
            .iter()
            .map(|it| self.read_apart(it, |op| seen.has(op)))
            .collect();
        let biting = row.ops.iter().nth_back(1).filter(|key| seen.held.holders.contains(key));
        let is_held = |other: &Edit| biting.is_some_and(|&key| self.ops[key].members.contains(&other.last()));
        let previous = others.iter().rfind(|edit| !edit.atoms.is_empty()).map(|edit| edit.last());
        for other in others.iter().filter(|it| !seen.is_out(it.last())) {
            let Some(span) = other.span(&row.order).filter(|_| row.changes().next().is_some()) else { continue };
            let is_changed = row.values(false).any(|word| other.values(true).any(|it| it == word));
            let is_against = row
                .flanks()
                .iter()
                .flatten()
                .any(|&word| other.values(true).any(|it| it.slots.iter().any(|slot| word.slots.contains(slot))));
            let is_beside =
                (is_against || overlap(&row.reach(), &span)) && !adds_a_sentence(other) && !adds_a_sentence(&row);
            let is_only = |edit: &Edit, new: bool| edit.has_values(new) && !edit.has_values(!new);
            let is_pair = is_beside
                && (is_only(other, false) && is_only(&row, true) && other.flanks() == row.flanks()
                    || is_only(other, true) && is_only(&row, false) && previous == Some(other.last()));
            let is_one_change = self.ops[other.last()].change == self.ops[op].change;
            let is_typed = [op, other.last()].iter().all(|&it| self.ops[it].how != How::Pasted);
            if self.is_singled_out(&seen.version, other.last()) {
                ties.extend(is_changed.then_some(other.last()));
            } else if is_held(other)
                || is_typed && (is_changed || is_pair) && self.is_undisturbed(other, &seen, &row.ops)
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
}

/// The slots on the two sides of a place.
fn sides(cells: &[Cell], at: usize) -> [Option<SlotId>; 2] {
    [cells[..at].last(), cells.get(at)].map(|cell| cell?.slot)
}

fn adds_a_sentence(edit: &Edit) -> bool {
    !edit.has_values(false) && edit.side(true).any(|word| word.is_stop())
}
