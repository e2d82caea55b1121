//! The order of slots: Fugue's, and then as moves arrange it.

use retract_prose::placing::Lean;

use crate::{Form, History, OpId, Slot, SlotId};

/// Slots in order, hidden ones too.
#[derive(Clone, Default)]
pub(crate) struct Order {
    pub(crate) slots: Vec<SlotId>,
    /// By slot. It is only good for those in `slots`.
    pub(crate) rank: Vec<usize>,
    /// The moves that apply, and those that would put text inside itself.
    pub(crate) applied: Vec<OpId>,
    pub(crate) skipped: Vec<OpId>,
}

impl History {
    /// Fugue's order of the slots of some steps.
    pub(crate) fn slot_order(&self, knows: impl Fn(OpId) -> bool) -> Order {
        let mut order = Order { rank: vec![usize::MAX; self.slots.len()], ..Order::default() };
        let mut stack: Vec<(SlotId, bool)> = self.roots.iter().rev().map(|&slot| (slot, false)).collect();
        while let Some((slot, is_due)) = stack.pop() {
            let Slot { children: [left, right], writer, .. } = &self.slots[slot];
            if !is_due {
                stack.extend(right.iter().rev().map(|&child| (child, false)));
                stack.push((slot, true));
                stack.extend(left.iter().rev().map(|&child| (child, false)));
            } else if knows(*writer) || self.stops.contains_key(writer) {
                order.rank[slot] = order.slots.len();
                order.slots.push(slot);
            }
        }
        order
    }

    /// Writes a slot directly after another, or at the start.
    pub(crate) fn write(&mut self, op: OpId, after: Option<SlotId>, letter: char, form: Form, lean: Lean) -> SlotId {
        let is_known = |slot: &&SlotId| self.saw(op, self.slots[**slot].writer);
        let mut place = (after, 1);
        let mut next = after.map_or(&self.roots, |slot| &self.slots[slot].children[1]).iter().find(is_known);
        while let Some(&slot) = next {
            (place, next) = ((Some(slot), 0), self.slots[slot].children[0].iter().find(is_known));
        }
        let id = self.slots.len();
        let (deleters, menders, styles, children) = Default::default();
        self.slots.push(Slot { letter, form, writer: op, deleters, menders, styles, lean, children });
        self.ops[op].wrote.push(id);
        // A marker follows the text of its lean. A run that types on comes first, though a space not before the end of a word.
        let key = |id: SlotId| {
            let (Slot { letter, form, lean, .. }, run) =
                (&self.slots[id], |it: SlotId| self.ops[self.slots[it].writer].run);
            let goes_on = after.is_some_and(|left| run(left) == run(id));
            let nearness = [goes_on && !letter.is_whitespace(), *lean == Lean::Ends, goes_on].map(|it| !it);
            let marker = if let Form::Marker { opens, .. } = form { Some(*opens) } else { None };
            (Lean::Free.max(*lean), marker, nearness, run(id), id)
        };
        let siblings = place.0.map_or(&self.roots, |parent| &self.slots[parent].children[place.1]);
        let at = siblings.partition_point(|&sibling| key(sibling) < key(id));
        place.0.map_or(&mut self.roots, |parent| &mut self.slots[parent].children[place.1]).insert(at, id);
        id
    }

    /// Moves apply oldest first. A slot belongs to the part that opens last among those that hold it, and shows before
    /// that move's destination. A move is skipped if its destination would then lie inside what it moves.
    pub(crate) fn order(&self, knows: impl Fn(OpId) -> bool, is_in_effect: impl Fn(OpId) -> bool) -> Order {
        let plain = self.slot_order(&knows);
        let mut moves: Vec<OpId> =
            (0..self.ops.len()).filter(|&op| self.ops[op].moved.is_some() && knows(op) && is_in_effect(op)).collect();
        if moves.is_empty() {
            return plain;
        }
        moves.sort_by_key(|&op| self.age(op));
        let mut order = Order { rank: plain.rank.clone(), ..Order::default() };
        // By rank, the rank of the marker that opens its part.
        let mut owners: Vec<Option<usize>> = vec![None; plain.slots.len()];
        for op in moves {
            let mut taken = owners.clone();
            for [open, close] in self.moved(op).parts.iter().map(|part| part.map(|marker| plain.rank[marker])) {
                taken[open..close].iter_mut().for_each(|owner| *owner = Some(open).max(*owner));
            }
            let carrier = |op: &OpId| Some(self.slots[plain.slots[taken[plain.rank[self.moved(*op).to]]?]].writer);
            if std::iter::successors(carrier(&op), carrier).take(owners.len()).any(|other| other == op) {
                order.skipped.push(op);
            } else {
                owners = taken;
                order.applied.push(op);
            }
        }
        self.unfold(&plain, &owners, None, &mut order);
        order
    }

    fn unfold(&self, plain: &Order, owners: &[Option<usize>], owner: Option<usize>, order: &mut Order) {
        for (&slot, _) in plain.slots.iter().zip(owners).filter(|it| *it.1 == owner) {
            let op = self.slots[slot].writer;
            if order.applied.contains(&op) && self.moved(op).to == slot {
                let opens = self.moved(op).parts.iter().map(|part| plain.rank[part[0]]);
                opens.for_each(|open| self.unfold(plain, owners, Some(open), order));
            }
            order.rank[slot] = order.slots.len();
            order.slots.push(slot);
        }
    }
}
