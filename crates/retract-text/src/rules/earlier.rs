//! Holds that edits have not written. The step that needs them works them out, as those edits would have.
//!
//! Edits in format 1 hold no replacement against a revert, and no edit holds one against the undo of an old revert.

use retract_prose::is_letter;
use rustc_hash::FxHashSet;

use super::bearing::SITE_BREAKS;
use super::claim::{Claim, OpList};
use super::drafts::Drafts;
use super::sight::{NOBODY, Sight};
use super::site::Site;
use crate::checkout::{Form, MarkKind, OpSet, Standing, Stretch, View};
use crate::local::{Aside, Effect, Link, Op, Operation, Slot, Target};
use crate::review::meter::affords;

/// Edits are looked for past so many breaks beside a draft, and so many characters that show.
const NEAR: (u32, u32) = (16, 2);
/// What judging one site costs.
const SITE_STEPS: usize = 200;

/// A claim as a step writes it, in the name of an edit.
fn hold_for(sight: Sight, claim: Claim, edit: Op) -> Option<Operation<'static>> {
    let mut hold = claim.operation(sight)?;
    hold.effects[0] = Aside::Upkeep.effect();
    hold.effects.insert(1, Effect::Op(Link::Needs, edit));
    Some(hold)
}

/// The standing edits that wrote, deleted or changed a stretch or the text beside it, the latest of each run.
fn edits_near(sight: Sight, stretch: &Stretch, counts: impl Fn(Op) -> bool) -> OpList {
    let (history, mut edits) = (sight.view.history, OpList::new());
    let side = |from, forward| {
        let mut shown = 0;
        sight.walk_on(from, forward).take_while(move |&(it, breaks, goes_on)| {
            let is_near = goes_on || (breaks <= NEAR.0 && shown <= NEAR.1);
            shown += if it.visible { it.slots.len() } else { 0 };
            is_near
        })
    };
    let [before, after] =
        [sight.view.point_before(stretch.slots.first()), sight.view.point_after(stretch.slots.last())];
    for it in side(before, false).chain(side(after, true)).map(|(it, ..)| it).chain([*stretch]) {
        for slot in [it.slots.first(), it.slots.last()] {
            let marking =
                [MarkKind::Delete, MarkKind::Keep].map(|kind| sight.markers(sight.marks_of(slot), slot.n, kind));
            edits.extend(marking.into_iter().flatten().chain([history.writer(slot)]).filter(|&op| counts(op)));
        }
    }
    edits.sort_unstable_by(|a, b| {
        history.run_of(a.chain).id.cmp(&history.run_of(b.chain).id).then(history.by_age(b, a))
    });
    edits.dedup_by_key(|op| sight.run_of(op.chain));
    edits
}

impl View<'_> {
    /// The keeps and covers that edits have left out while a target stood taken back. None are for those that are `going`.
    pub(crate) fn holds_against_undo(self, target: &Target, going: &OpSet) -> Vec<Operation<'static>> {
        let (history, mut holds, mut judged) = (self.history, Vec::new(), FxHashSet::default());
        let revert = history.find_target(target).filter(|_| !target.own).and_then(|it| self.level_writer(it));
        let Some(since) = revert.and_then(|it| self.unwatched_since(it, target.run)) else { return holds };
        let is_later = |op: Op| {
            let chain = history.chain(op.chain);
            (chain.edits_text && chain.run != target.run && history.clock(op) > since)
                && (self.standing(op) == Standing::InEffect && !going.holds(op))
        };
        let (theirs, [mut written, mut deleted]) = (Sight::of(self, target.run), [Vec::new(), Vec::new()]);
        for ops in history.target_ops(target) {
            history.chain(ops.chain).add_work(&[ops], &mut written, &mut deleted);
        }
        for stretch in deleted.into_iter().chain(written).flat_map(|slots| self.stretches_in(slots, NOBODY)) {
            for edit in edits_near(theirs, &stretch, is_later).into_iter().take_while(|_| affords(SITE_STEPS)) {
                let sight = Sight::of(self, history.chain(edit.chain).run).with(Drafts::Of(target.run));
                let seed = stretch.slots.first();
                let is_due = stretch.form == Form::Text && !judged.contains(&(sight.run, seed));
                let Some(touch) = sight.touch(seed, stretch.marks, target.run).filter(|_| is_due) else { continue };
                let site = Site::new(sight, seed, touch, SITE_BREAKS[1]);
                judged.extend(site.touched().flat_map(|slots| slots.each()).map(|slot| (sight.run, slot)));
                let claim = site.claim(true, 0).filter(|claim| claim.replaces.is_empty());
                holds.extend(claim.and_then(|claim| hold_for(sight, claim, history.edit_of(edit))));
            }
        }
        holds
    }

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
