//! The keys that a run has just typed at a caret. They are read from slots, so a resend finds them on any replica.

use retract_prose::placing::{NOW, Role};

use crate::checkout::{Form, Fragment, Mark, MarkKind, Stretch, View};
use crate::local::{Op, Slot, Slots};

/// A row is followed back over so many letters that it has erased.
const MOST_SLIPS: u32 = 200;
/// Every later key on a letter reads all its mends, so after so many it is written anew.
const MOST_MENDS: usize = 16;

/// A run's newest letters, as far as they stand before the caret or it has erased them.
pub(super) struct Row {
    /// The run's latest operation.
    last: Op,
    /// How many of them show, and whether more do.
    pub typed: u32,
    pub goes_on: bool,
    /// The number of its first slot, and that of its first operation.
    first_slot: u32,
    first_op: u32,
}

impl Row {
    pub fn none(view: View, last: Op) -> Self {
        Self { last, typed: 0, goes_on: false, first_slot: view.next_slot(last).n, first_op: last.seq + 1 }
    }

    /// `cut` are the slots that the splice deletes. The row shows only if the caret at `at` `is_against` a slot.
    pub fn before(view: View, last: Op, (at, is_against): (u32, bool), cut: &[Slots], most: usize) -> Self {
        let (history, mut row, mut slips) = (view.history, Self::none(view, last), 0);
        let left_of = |typed: u32| at.checked_sub(typed + 1).filter(|_| is_against).map(|at| view.slot_at(at));
        let (mut left, mut chain) = (left_of(0), last.chain);
        while let Some(n) = row.first_slot.checked_sub(1) {
            chain = history.holder::<false>(chain, n);
            let slot = Slot { chain, n };
            let next = left.filter(|it| it.0 == slot).map(|it| it.1);
            let fragment = view.fragment(next.unwrap_or_else(|| view.point_before(slot)).at);
            // All of a fragment is passed at once, if nothing tells its slots apart.
            let (rest, is_even) = (n + 1 - fragment.slots.start, !history.is_soft(fragment.slots));
            let is_text = fragment.form() == Form::Text && (is_even || !history.is_soft(slot.into()));
            let passed;
            if next.is_some() && is_text {
                passed = (most as u32 - row.typed).min(if is_even { rest } else { 1 });
                (row.typed, row.goes_on) = (row.typed + passed, passed == 0);
                left = left_of(row.typed);
            } else {
                let is_erased = || {
                    cut.iter().any(|it| it.covers(slot.into()))
                        || view.cutters(fragment.marks(), n).any(|op| view.are_one_run(op.chain, chain))
                };
                let erased = if view.is_just_erased(fragment) { rest } else { u32::from(!is_text || is_erased()) };
                passed = erased.min(MOST_SLIPS - slips);
                slips += passed;
            }
            if passed == 0 {
                break;
            }
            row.first_slot -= passed;
        }
        if slips < MOST_SLIPS {
            row.first_op = row.first_slot.checked_sub(1).map_or(0, |n| history.chain(chain).writer(n) + 1);
        }
        row
    }

    /// The role of a slot that the splice in hand deletes.
    pub fn cutting(&self, view: View, slot: Slot) -> Role {
        let is_slip = !slot.is_space() && self.wrote(view, slot);
        Role::Cut { n: view.next_slot(self.last).n, time: NOW, is_slip }
    }

    pub fn wrote(&self, view: View, slot: Slot) -> bool {
        slot.n >= self.first_slot && view.are_one_run(slot.chain, self.last.chain)
    }

    /// Whether a hidden fragment plainly has no bearing on the row: its writer has erased it, and it is no part of the cut.
    #[inline]
    pub fn ignores(&self, view: View, fragment: Fragment) -> bool {
        let Slots { chain, start, end } = fragment.slots;
        let is_older = |mark: Mark| mark.op(start).seq.max(mark.op(end - 1).seq) < self.first_op;
        view.is_just_erased(fragment)
            && (start >= self.first_slot
                || !view.are_one_run(chain, self.last.chain)
                || view.marks().iter(fragment.marks()).all(is_older))
    }

    /// The role of all of a stretch, unless its slots may differ.
    pub fn even_role(&self, view: View, stretch: &Stretch) -> Option<Role> {
        let role = self.role(view, stretch, stretch.slots.first());
        let is_even = || !view.history.is_soft(stretch.slots) && role == self.role(view, stretch, stretch.slots.last());
        (stretch.slots.len() == 1 || is_even()).then_some(role)
    }

    pub fn role(&self, view: View, stretch: &Stretch, slot: Slot) -> Role {
        let (history, cutters) = (view.history, view.cutters(stretch.marks, slot.n));
        let own = cutters
            .as_slice()
            .iter()
            .filter(|op| view.are_one_run(op.chain, self.last.chain))
            .copied()
            .max_by_key(|op| op.seq);
        // A run's cuts are at one go if it typed nothing between them.
        let go = |op: Op| {
            let chain = history.chain(op.chain);
            (chain.name.0 as u32).wrapping_add(chain.chars_before(op.seq) << 1) | 1
        };
        match own {
            _ if stretch.form == Form::Marker => Role::Marker { opens: false, by_lines: false },
            Some(op) if op.seq >= self.first_op && !is_worn(view, stretch) => {
                let n = history.chain(op.chain).chars_before(op.seq);
                Role::Cut { n, time: history.clock(op), is_slip: self.wrote(view, slot) }
            }
            _ if stretch.form != Form::Text || history.is_soft(slot.into()) => Role::Slip,
            _ if cutters.as_slice().iter().any(|op| view.are_one_run(op.chain, slot.chain)) => Role::Erased,
            _ => cutters
                .max_by(|a, b| history.by_age(a, b))
                .map_or(Role::Hidden { go: 0, time: 0 }, |op| Role::Hidden { go: go(op), time: history.clock(op) }),
        }
    }
}

fn is_worn(view: View, stretch: &Stretch) -> bool {
    let mends = view.marks().live_of_kind(stretch.marks, 0, MarkKind::Keep);
    mends.filter(|&op| view.acts(MarkKind::Keep, op)).nth(MOST_MENDS).is_some()
}
