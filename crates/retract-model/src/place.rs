//! Writes a splice as slots, where [`retract_prose::placing`] says. This is the origin's policy: replicas only read the slots.

use std::ops::Range;

use retract_prose::Splice;
use retract_prose::placing::{Gap, Lean, NOW, Role, begins_row, most_typed};

use crate::spelling::is_joined;
use crate::view::{Cell, Standing, View};
use crate::{Form, History, OpId, SlotId};

/// A derived space this near to a splice may no longer be needed after it, so it is first written as a slot.
const NEAR: usize = 2;

impl History {
    /// Gives the cells that it leaves, and which of them it has typed.
    pub(crate) fn write_splice(&mut self, op: OpId, splice: &Splice) -> (Vec<Cell>, Range<usize>) {
        let (seen, run) = (self.ops[op].seen.clone(), self.ops[op].run);
        let (mut range, mut cells) = (seen.cells_of(splice.at..splice.at + splice.delete), seen.cells.clone());
        let is_own = |op: OpId| seen.has(op) && self.ops[op].run == run;
        let own: Vec<SlotId> = (0..self.slots.len()).filter(|&slot| is_own(self.slots[slot].writer)).collect();
        // A row that types on deletes the spare spaces at its caret, or hidden text would part it in two.
        if let Some(&left) = seen.page[..splice.at].last().filter(|_| range.is_empty() && !splice.insert.is_empty())
            && cells[left].slot.is_some_and(|slot| own.last() == Some(&slot))
        {
            range.start = left + 1;
        }
        for at in range.start.saturating_sub(NEAR)..cells.len().min(range.end + NEAR) {
            if cells[at].slot.is_none() {
                // It goes on the far side of any hidden text, so that typing may go anywhere in that.
                let sides = [at - 1, at + 1].map(|at| cells[at].slot.expect("a derived space is between two slots"));
                let last = seen.order.slots[seen.order.rank[sides[1]] - 1];
                let (after, lean) = if at < range.start { (sides[0], Lean::Ends) } else { (last, Lean::Replaces) };
                cells[at].slot = Some(self.write(op, Some(after), ' ', Form::Soft(sides), lean));
            }
        }
        let erased = String::from_iter(cells[range.clone()].iter().map(|cell| cell.letter));
        let sides = [cells[..range.start].last(), cells.get(range.end)].map(|cell| Some(cell?.letter));
        let is_first = splice.delete > 0 && !splice.insert.is_empty() && begins_row(sides);
        cells.drain(range.clone()).filter_map(|cell| cell.slot).for_each(|slot| self.delete(op, slot));

        // The row is the run's newest letters, as far as they stand before the caret or it has erased them.
        let cutters = |slot: SlotId| self.deleters(slot, |it| it.0 == op || seen.standing(it.0) == Standing::InEffect);
        let own_cutter = |slot: SlotId| {
            let spender = Some(self.slots[slot].writer).filter(|&it| self.is_spent((it, slot)) && !seen.is_out(it));
            cutters(slot).chain(spender).filter(|&it| self.ops[it].run == run).max()
        };
        let (mut start, mut goes_on) = (range.start, false);
        let older = own.iter().rev().find(|&&slot| {
            let is_next =
                !is_first && start > 0 && cells[start - 1].slot == Some(slot) && self.slots[slot].form == Form::Text;
            goes_on = is_next && range.start - start == most_typed(&splice.insert);
            start -= usize::from(is_next && !goes_on);
            is_first || goes_on || !is_next && self.slots[slot].form == Form::Text && own_cutter(slot).is_none()
        });
        let is_in_row = |slot: SlotId| own.contains(&slot) && older < Some(&slot);
        let role = |slot: SlotId| {
            let cutter = own_cutter(slot)
                .filter(|&by| by == op || !is_first && older.is_none_or(|&it| self.slots[it].writer < by));
            let n = own.partition_point(|&it| cutter.map_or(it < slot, |by| self.slots[it].writer < by)) as u32;
            let typed = Role::Typed { n, has_passed: self.slots[slot].lean == Lean::Passed };
            let cut = cutter.map(|by| Role::Cut {
                n,
                time: if by == op { NOW } else { by as u32 },
                is_slip: is_in_row(slot),
            });
            cut.or(cells[start..range.start].iter().any(|it| it.slot == Some(slot)).then_some(typed))
        };
        let is_slip = self.ops[op].deleted.iter().all(|&slot| is_in_row(slot));
        if splice.insert.is_empty() && !is_slip {
            return (cells, range.start..range.start);
        }
        let order = self.order(|it| it == op || seen.has(it), |it| !seen.is_out(it)).slots;
        let place = |gap: Gap| Gap { goes_on, ..gap }.place(if is_slip { &erased } else { "" }, &splice.insert);
        let (first, placed) = self.gap(&seen, &order, [&cells[..start], &cells[range.start..]], role, place);

        let mut row: Vec<SlotId> = cells.drain(start..range.start).filter_map(|cell| cell.slot).collect();
        for slot in placed.erased.iter().map(|at| order[first + at]) {
            row.retain(|&it| it != slot);
            self.delete(op, slot);
        }
        for slot in placed.mended.iter().map(|at| order[first + at]) {
            self.slots[slot].deleters.retain(|&it| it != op);
            self.ops[op].deleted.retain(|&it| it != slot);
            let cutters = self.deleters(slot, |it| seen.standing(it.0) == Standing::InEffect);
            let cutter = cutters.filter(|&it| self.ops[it].run == run).max();
            self.slots[slot].menders.extend(cutter.map(|it| [op, it]));
            row.push(slot);
        }
        for (place, mut lean, text) in placed.parts {
            let mut after = order[..first + place].last().copied();
            for letter in text.chars() {
                after = Some(self.write(op, after, letter, Form::Text, std::mem::replace(&mut lean, Lean::Free)));
                row.extend(after);
            }
        }
        // A derived space before letters that are written again would be lost with them.
        if start > 0 && cells[start - 1].slot.is_none() && seen.cells[start].slot.is_some_and(|it| !row.contains(&it)) {
            let sides = [start - 2, start].map(|at| seen.cells[at].slot.expect("a derived space is between two slots"));
            cells[start - 1].slot = Some(self.write(op, Some(sides[0]), ' ', Form::Soft(sides), Lean::Ends));
        }
        let rank = self.order(|it| it == op || seen.has(it), |it| !seen.is_out(it)).rank;
        row.sort_by_key(|&slot| rank[slot]);
        cells.splice(start..start, row.iter().map(|&it| Cell { letter: self.slots[it].letter, slot: Some(it) }));
        (cells, range.start..start + row.len())
    }

    /// Reads the gap between some cells, in which a row has given some slots a `role`. Also gives where that starts.
    pub(crate) fn gap<T>(
        &self,
        seen: &View,
        order: &[SlotId],
        [before, after]: [&[Cell]; 2],
        role: impl Fn(SlotId) -> Option<Role>,
        read: impl FnOnce(Gap) -> T,
    ) -> (usize, T) {
        let rank = |cell: &Cell| order.iter().position(|&it| Some(it) == cell.slot);
        let start = before.iter().rev().find_map(rank).map_or(0, |at| at + 1);
        let describe = |&id: &SlotId| {
            let (slot, run) = (&self.slots[id], |op: OpId| self.ops[op].run);
            let cutters = || self.deleters(id, |it| seen.standing(it.0) == Standing::InEffect);
            // A run's cuts are at one go if it typed nothing between them.
            let go = |by: OpId| {
                let mut earlier = (0..=by).rev().filter(|&op| run(op) == run(by));
                earlier.by_ref().take_while(|&op| op == by || self.ops[op].wrote.is_empty()).last().unwrap_or(by) + 1
            };
            let newest = cutters().max_by_key(|&by| self.age(by));
            let role = match (slot.form, role(id)) {
                (Form::Marker { opens, by_lines }, _) => Role::Marker { opens, by_lines },
                (_, Some(role)) => role,
                (Form::Soft(_), _) => Role::Slip,
                _ if cutters().any(|by| run(by) == run(slot.writer)) => Role::Erased,
                _ => Role::Hidden { go: newest.map_or(0, go) as u32, time: newest.unwrap_or(0) as u32 },
            };
            (slot.letter, role)
        };
        let slots =
            &Vec::from_iter(order[start..after.iter().find_map(rank).unwrap_or(order.len())].iter().map(describe));
        let [before, after] = &[before, after].map(|cells| Vec::from_iter(cells.iter().map(|cell| cell.letter)));
        (start, read(Gap { before, slots, after, goes_on: false, is_joined }))
    }
}
