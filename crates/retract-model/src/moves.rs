//! Which splices are the two halves of a move, and where a move's markers go. Both are the origin's policy.

use std::ops::Range;
use std::rc::Rc;

use retract_prose::placing::{Gap, Lean};
use retract_prose::{Grain, Splice, apply, diff, grain_at, holds_sentence, is_line_end};

use crate::view::{Standing, View};
use crate::{Form, History, How, OpId, RunId, SlotId, Version};

/// The most keys between the two halves of a move.
const BETWEEN: usize = 50;

#[derive(Clone)]
pub(crate) struct Moved {
    /// The opening and closing marker of each part, and the marker of the destination.
    pub(crate) parts: Vec<[SlotId; 2]>,
    pub(crate) to: SlotId,
    /// The cut or the copy that it takes the place of.
    restates: Option<OpId>,
}

/// Whole sentences or lines that a splice only cut or only inserted.
#[derive(Clone)]
pub(crate) struct Half {
    is_cut: bool,
    text: String,
    /// Another run's copy of what it cuts. If that becomes a move at the same time, the copy must stay.
    spares: Option<OpId>,
}

impl History {
    pub(crate) fn moved(&self, op: OpId) -> &Moved {
        self.ops[op].moved.as_ref().expect("it is a move")
    }

    /// A move takes the place of its first half also while it is reverted, but not after a Ctrl-Z of the move alone.
    pub(crate) fn restated(&self, view: &View) -> Vec<OpId> {
        let known = || (0..self.ops.len()).filter(|&op| view.has(op));
        let spares = |op: OpId| self.ops[op].half.as_ref().and_then(|half| half.spares).filter(|_| !view.is_out(op));
        let halves = known().filter_map(|op| {
            let half = self.ops[op].moved.as_ref()?.restates;
            half.filter(|&half| view.standing(op) != Standing::Withdrawn || view.standing(half) == Standing::Withdrawn)
        });
        halves.filter(|&half| !known().any(|op| spares(op) == Some(half))).collect()
    }

    pub(crate) fn half(&self, seen: &View, run: RunId, splice: &Splice) -> Option<Half> {
        let (page, end): (Vec<char>, _) = (seen.text().chars().collect(), splice.at + splice.delete);
        let text: Vec<char> = page[splice.at..end].iter().copied().chain(splice.insert.chars()).collect();
        let is_edge = |at: usize| grain_at(&page[..at], &page[at..]) > Grain::Word || page[at - 1] == '.';
        let is_whole = holds_sentence(&text) || text.len() > 2 && matches!(text.last(), Some('.' | '\n'));
        let mut half = Half { is_cut: splice.delete > 0, text: text.into_iter().collect(), spares: None };
        if !is_whole || !is_edge(splice.at) || !is_edge(end) || half.is_cut && !splice.insert.is_empty() {
            return None;
        }
        let mut others = seen.ops.iter().copied().filter(|&op| self.ops[op].run != run && half.is_cut);
        half.spares = others.rfind(|&op| self.is_other_half(seen, op, &half, splice));
        Some(half)
    }

    /// A copy must be as it was pasted, and elsewhere.
    fn is_other_half(&self, seen: &View, op: OpId, second: &Half, splice: &Splice) -> bool {
        let Some(first) = &self.ops[op].half else { return false };
        let since = seen.ops.iter().filter(|&&it| it > op && self.ops[it].run == self.ops[op].run).count();
        let is_intact = |at: usize| {
            let copy = seen.slots().skip(at).take(first.text.chars().count());
            at.abs_diff(splice.at) >= splice.delete && copy.eq(self.typed_by(op).map(Some))
        };
        first.is_cut != second.is_cut
            && first.text == second.text
            && seen.standing(op) == Standing::InEffect
            && (since <= BETWEEN || self.ops[op].how != How::Typed)
            && (first.is_cut || self.typed_by(op).next().is_some_and(|slot| is_intact(seen.offset(slot))))
    }

    fn typed_by(&self, op: OpId) -> impl Iterator<Item = SlotId> {
        self.ops[op].wrote.iter().copied().filter(|&slot| self.slots[slot].form == Form::Text)
    }

    /// A cut and a paste of the same text, in either order, are a move. The second takes the first back, and moves.
    pub(crate) fn completes_move(&mut self, base: &Version, seen: &View, run: RunId, splice: &Splice) -> bool {
        let Some(second) = self.half(seen, run, splice) else { return false };
        let mut own = seen.ops.iter().copied().filter(|&op| self.ops[op].run == run);
        let Some(first) = own.rfind(|&op| self.is_other_half(seen, op, &second, splice)) else { return false };
        let without = self.suppose(base, &self.targets_out(base), Some(first));
        let slots: Vec<Option<SlotId>> = seen.slots().collect();
        let (piece, next): (Vec<SlotId>, usize) = match second.is_cut {
            true => {
                let copy = seen.offset(self.typed_by(first).next().expect("a copy has text"));
                (slots[splice.at..splice.at + splice.delete].iter().flatten().copied().collect(), copy)
            }
            false => (self.ops[first].deleted.clone(), splice.at),
        };
        let mut piece = piece.into_iter().filter(|&slot| without.shows(slot)).map(|slot| without.offset(slot));
        let Some(start) = piece.next() else { return false };
        let range = start..piece.next_back().unwrap_or(start) + 1;
        let to =
            slots[..next].iter().rev().flatten().find(|&&it| without.shows(it)).map_or(0, |&it| without.offset(it) + 1);
        let (backup, wanted) = (self.clone(), apply(&seen.text(), std::slice::from_ref(splice)));
        if to <= range.start || to >= range.end {
            self.mark_move(without, run, range, to, Some(first));
            // Only spaces may differ, or what others did to the cut text without having seen the cut.
            let text = self.view(base).text();
            let is_adjusted = seen.ops.iter().any(|&op| self.raced(op, first));
            if text.split(' ').filter(|it| !it.is_empty()).eq(wanted.split(' ').filter(|it| !it.is_empty())) {
                self.correct(base, run, &wanted);
                return true;
            } else if is_adjusted {
                return true;
            }
        }
        *self = backup;
        false
    }

    pub(crate) fn move_text(&mut self, base: &Version, run: RunId, range: Range<usize>, to: usize) {
        let seen = self.view(base);
        let wanted = apply(&seen.text(), &[retract_prose::Difference::Move { at: range.start, len: range.len(), to }]);
        self.mark_move(seen, run, range, to, None);
        self.correct(base, run, &wanted);
    }

    /// A derived space cannot move, so it is written or deleted where it must be.
    fn correct(&mut self, base: &Version, run: RunId, wanted: &str) {
        for splice in diff(&self.view(base).text(), wanted) {
            self.splice(self.view(base), run, &splice, How::Compared);
        }
    }

    fn mark_move(&mut self, seen: Rc<View>, run: RunId, range: Range<usize>, to: usize, restates: Option<OpId>) {
        let (order, cells) = (&seen.order, seen.cells_of(range.clone()));
        let by_lines = seen.cells[cells.clone()].last().is_some_and(|cell| is_line_end(cell.letter));
        let place = |at: usize, find: &dyn Fn(Gap) -> usize| {
            let (start, place) = self.gap(&seen, &order.slots, seen.cells.split_at(at).into(), |_| None, find);
            start + place
        };
        let text = Vec::from_iter(seen.cells[cells.clone()].iter().map(|cell| cell.letter));
        let inside =
            place(cells.start, &|gap| gap.inside(by_lines, true))..place(cells.end, &|gap| gap.inside(by_lines, false));
        let place = place(seen.cells_of(to..to).start, &|gap| gap.arrival(&text).0);
        let stretches = if to == range.start || to == range.end { Vec::new() } else { self.stretches(&seen, inside) };

        let (op, plain) = (self.add_op(run, How::Moved, seen.clone()), self.slot_order(|op| seen.has(op)));
        let mut marker = |after, opens, lean| self.write(op, after, '\0', Form::Marker { opens, by_lines }, lean);
        // Each marker goes directly after its slot, so of those at one place, the later written comes first.
        let opens: Vec<_> = stretches
            .iter()
            .map(|it| {
                marker(
                    plain.slots[..plain.rank[it[0]]].last().copied(),
                    true,
                    if by_lines { Lean::Lines } else { Lean::NextLine },
                )
            })
            .collect();
        let to =
            marker(order.slots[..place].last().copied(), false, if by_lines { Lean::Lines } else { Lean::Sentences });
        let parts = opens
            .into_iter()
            .zip(&stretches)
            .map(|(open, it)| [open, marker(Some(it[1]), false, Lean::Free)])
            .collect();
        self.ops[op].moved = Some(Moved { parts, to, restates });
    }

    /// The first and last slot of each stretch that earlier moves have brought together in a range. Text that an earlier
    /// move put there whole, with more around it, comes along with its destination. So that move can still be taken back.
    fn stretches(&self, seen: &View, mut range: Range<usize>) -> Vec<[SlotId; 2]> {
        let (order, plain) = (&seen.order, self.slot_order(|op| seen.has(op)));
        let shown = |range: &Range<usize>| range.clone().filter(|&at| seen.shows(order.slots[at])).collect::<Vec<_>>();
        let (all, mut carried, mut seams) = (shown(&range), Vec::new(), Vec::new());
        for moved in order.applied.iter().map(|&op| self.moved(op)) {
            let block = moved.parts.first().map_or(0..0, |part| order.rank[part[0]]..order.rank[moved.to]);
            let theirs = shown(&block);
            if !theirs.is_empty() && theirs.len() < all.len() && theirs.iter().all(|at| all.contains(at)) {
                range = range.start.min(block.start)..range.end.max(block.end + 1);
                carried.push(block);
            } else if block.start < range.start || block.end >= range.end {
                seams.extend(moved.parts.iter().map(|part| part[0]).chain([moved.to]));
            } else {
                carried.push(block);
            }
        }
        let slots: Vec<SlotId> =
            range.filter(|at| !carried.iter().any(|it| it.contains(at))).map(|at| order.slots[at]).collect();
        let rows =
            slots.split(|slot| seams.contains(slot)).flat_map(|it| it.chunk_by(|&a, &b| plain.rank[a] < plain.rank[b]));
        rows.map(|row| [row[0], row[row.len() - 1]]).collect()
    }
}
