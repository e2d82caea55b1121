//! Holds that edits have not written. The step that needs them works them out, as those edits would have.
//!
//! Edits in format 1 hold no replacement against a revert.

use retract_prose::is_letter;
use rustc_hash::FxHashSet;

use super::bearing::SITE_BREAKS;
use super::claim::Claim;
use super::sight::{NOBODY, Sight};
use super::site::Site;
use crate::checkout::{MarkKind, Standing, Stretch, View};
use crate::local::{Aside, Effect, Link, Op, Operation, Slot, Target};

/// A claim as a step writes it, in the name of an edit.
pub(super) fn hold_for(sight: Sight, claim: Claim, edit: Op) -> Option<Operation<'static>> {
    let mut hold = claim.operation(sight)?;
    hold.effects[0] = Aside::Upkeep.effect();
    hold.effects.insert(1, Effect::Op(Link::Needs, edit));
    Some(hold)
}

impl View<'_> {
    /// The keeps and covers that a target lacks. Each rests on the edit that changed its words.
    pub(crate) fn missing_holds(self, target: &Target) -> Vec<Operation<'static>> {
        let (history, mut holds, mut judged) = (self.history, Vec::new(), FxHashSet::default());
        if history.run(target.run).opening.format > 1 {
            return holds;
        }
        let written = history.target_ops(target).into_iter().map(|ops| history.written(ops));
        for stretch in written.flat_map(|slots| self.stretches_in(slots, NOBODY)) {
            for (edit, is_in_part) in self.changers(&stretch, target) {
                let (sight, seed) = (Sight::of(self, history.chain(edit.chain).run), stretch.slots.first());
                let touch = sight.touch(seed, stretch.marks, target.run).filter(|touch| touch.shows_it);
                let Some(touch) = touch.filter(|_| !judged.contains(&(sight.run, seed))) else { continue };
                let mut site = Site::new(sight, seed, touch, SITE_BREAKS[0]);
                site.changed_by = is_in_part.then_some(edit);
                let Some(hold) = site.claim(false, 0).and_then(|claim| hold_for(sight, claim, edit)) else { continue };
                judged.extend(site.touched().flat_map(|slots| slots.each()).map(|slot| (sight.run, slot)));
                holds.push(hold);
            }
        }
        holds
    }

    /// Other runs' edits in format 1 that have deleted a stretch or typed against it, and whether that left part of a value.
    fn changers(self, stretch: &Stretch, target: &Target) -> Vec<(Op, bool)> {
        let (history, sight) = (self.history, Sight::of(self, target.run));
        let (first, last) = (stretch.slots.first(), stretch.slots.last());
        let at = sight.offset_of(first);
        let mut changers: Vec<(Op, bool)> = if stretch.visible {
            let typed = |(offset, forward)| {
                sight.rest_of_value(offset, forward).next().map(|(_, slot, _)| history.writer(slot))
            };
            [(at, false), (at + stretch.slots.len(), true)].into_iter().filter_map(typed).map(|op| (op, true)).collect()
        } else {
            let goes_on = |edge: Slot, forward| {
                let next = sight
                    .shown_from(at, forward)
                    .next()
                    .filter(|&(c, ..)| is_letter(c) && is_letter(history.char(edge)));
                next.is_some_and(|(_, next, _)| history.is_row(edge, next) || history.is_row(next, edge))
            };
            let is_in_part = goes_on(first, false) || goes_on(last, true);
            sight.markers(stretch.marks, first.n, MarkKind::Delete).map(|op| (op, is_in_part)).collect()
        };
        changers.retain(|&(op, _)| {
            let chain = history.chain(op.chain);
            (chain.format, self.standing(op)) == (1, Standing::InEffect)
                && chain.run != target.run
                && history.clock(op) > sight.written_at(first)
        });
        changers
    }
}
