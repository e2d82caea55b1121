//! Puts the history's operations into a checkout.

use super::order::Forms;
use super::rearrange::Flip;
use super::standings::Standings;
use super::{Checkout, Form, Fragment, Mark, MarkKind, Unsettled, Watch};
use crate::Size;
use crate::history::History;
use crate::local::{Effect, Link, Op, Operation, Slots};
use crate::snug::Snug;

impl Checkout {
    #[cold]
    fn add_move(&mut self, history: &History, op: Op) {
        self.arrangement.iter_mut().for_each(|arrangement| arrangement.add_move(history, &self.tree, op));
    }

    #[inline(always)]
    pub(super) fn add_chains(&mut self, history: &History) {
        while let Some(chain) = history.chains.get(self.standings.len()) {
            let mut standings = Standings::default();
            standings.whole = chain.parent.map_or(0, |parent| self.standings[parent as usize].whole);
            self.standings.push_snug(standings);
            self.tree.add_chain();
        }
    }

    /// Takes in an operation of the history's newest change, or one that it lacks. Call [`Self::finish`] before the text is read.
    #[inline]
    pub fn apply(
        &mut self,
        history: &History,
        (op, written): (Op, Slots),
        operation: &Operation,
        unsettled: &mut Unsettled,
        watch: &mut Watch,
    ) {
        self.add_chains(history);
        self.known = history.graph.len;
        let standings = &self.standings[op.chain as usize];
        let (present, mut forms) = (op.seq < standings.cut, Forms::default());
        let mut in_effect = present && standings.whole == 0;
        if !operation.effects.is_empty() {
            // An operation with conditions is recorded as out of effect, and the rule then decides.
            let mut undecided = operation.effects.iter().any(|effect| effect.binds());
            in_effect &= !undecided;
            let (mut kept, mut moves) = (None, false);
            for &effect in &operation.effects {
                let (slots, mark, hides) = match effect {
                    Effect::Delete(slots) => {
                        let step = history.chain(op.chain).erasing_step(op.seq);
                        (slots, Mark::new(MarkKind::Delete, op, slots.start, step), in_effect)
                    }
                    Effect::Cover(slots) => (slots, Mark::new(MarkKind::Cover, op, 0, 0), in_effect),
                    Effect::Keep(slots) => (*kept.insert(slots), Mark::new(MarkKind::Keep, op, 0, 0), false),
                    Effect::Excuse(excused) => {
                        (kept.expect("an excuse follows a keep"), Mark::new(MarkKind::Excuse, excused, 0, 0), false)
                    }
                    other => {
                        match other {
                            Effect::Inherit(_) => undecided = true,
                            Effect::Slot(..) => (undecided, moves) = (true, true),
                            Effect::Level { target, level } if present => {
                                self.set_level(history, target, level.max(self.level(target)), unsettled);
                            }
                            Effect::Number(Link::Soft, edges) => forms.soft_edges = edges,
                            Effect::Number(Link::Marker, _) => forms.marker = true,
                            _ => {}
                        }
                        continue;
                    }
                };
                self.mark(history, slots, mark, hides, watch);
            }
            if moves {
                self.add_move(history, op);
            }
            if present && (undecided || kept.is_some()) {
                unsettled.push(op.into());
            }
        }
        self.insert(history, (written, &operation.text, forms), operation.origins, in_effect, watch);
    }

    /// Does what the operations that were just applied left to do.
    #[inline(always)]
    pub fn finish(&mut self, history: &History, unsettled: Unsettled, watch: &mut Watch) {
        if !unsettled.is_empty() {
            self.settle(history, unsettled, watch);
        } else if !self.stirred.is_empty() {
            self.respace(history, watch);
        }
    }

    /// Adds a mark to slots. Nothing can have excused it yet, so one that `hides` needs no other look at the rule.
    #[inline]
    fn mark(&mut self, history: &History, mut slots: Slots, mark: Mark, hides: bool, watch: &mut Watch) {
        while !slots.is_empty() {
            let at = self.tree.find(slots.first());
            let fragment = self.tree.get(at);
            let part = Slots { end: slots.end.min(fragment.slots.end), ..slots };
            let marks = self.with_mark(part, Mark { next: fragment.marks(), ..mark });
            let flips = hides && fragment.visible();
            let offset =
                if flips && watch.is_on() { self.tree.remember_position(at, part.start) } else { Size::default() };
            self.tree.update(at, part, |fragment| {
                fragment.set_marks(marks);
                fragment.set(Fragment::VISIBLE, fragment.visible() && !hides);
                if hides && fragment.form() == Form::Ready {
                    fragment.set_form(Form::Soft);
                }
            });
            if flips {
                let size = fragment.measure(part.len());
                self.flipped(history, Flip { slots: part, size, shown: false, at: offset }, watch);
                self.watch_last_gaps(history, part);
            }
            slots.start = part.end;
        }
    }
}
