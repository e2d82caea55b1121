//! The holds against a draft that returns. An edit that was written while the draft stood taken back has none, so whoever
//! brings the two together works them out: an undo or a redo of either, or a server at which they meet after a race.
//!
//! Each is judged at the edit's own version. So it is what the edit would have written, whatever has happened since.

use rustc_hash::{FxHashMap, FxHashSet};

use super::bearing::SITE_BREAKS;
use super::claim::{OpList, in_agreed_order};
use super::drafts::Drafts;
use super::earlier::hold_for;
use super::line_ends::against_undo;
use super::meetings::{Meeting, Meetings};
use super::sight::{NOBODY, Sight};
use super::site::Site;
use super::struck::Struck;
use crate::checkout::{Checkout, MarkKind, Standing, Stretch, View};
use crate::history::History;
use crate::local::{Aside, Effect, Link, Op, Operation, RunIx, Slot, Slots};
use crate::review::Past;
use crate::review::meter::affords;

/// What judging one site costs, and stepping back over one operation and forward again.
const SITE_STEPS: usize = 200;
const OPERATION_STEPS: usize = 10;

impl Checkout {
    /// The holds that those edits lack. Nothing may be supposed but levels.
    pub(crate) fn holds_for(&mut self, history: &History, meetings: &Meetings) -> Vec<Operation<'static>> {
        let (mut holds, meetings) = (history.excuses(&meetings.keeps), &meetings.edits);
        let latest = |all: &[Meeting]| all.iter().map(|it| it.edit).max_by(|a, b| history.by_age(a, b));
        // An heir has its run as it found that.
        let version = |it: &Meeting| (history.chain(it.edit.chain).run, it.heir.map(|_| it.edit));
        let by_run = meetings.chunk_by(|a, b| version(a) == version(b));
        let mut by_run = Vec::from_iter(by_run.filter_map(|all| Some((latest(all)?, all))));
        by_run.sort_by(|a, b| history.by_age(&b.0, &a.0));
        let way = by_run.iter().map(|it| history.graph.len - history.lv(it.0)).max();
        if way.is_some_and(|way| affords(OPERATION_STEPS * way as usize)) {
            let changes = by_run.into_iter().map(|(edit, all)| (history.change_at(edit), all));
            self.visit(history, changes.take_while(|_| affords(SITE_STEPS)), |view, all| {
                view.hold_sites(all, &mut holds);
                view.hold_paragraphs(all, &mut holds);
                view.hold_line_ends(all, &mut holds);
            });
        }
        holds.iter_mut().for_each(|hold| self.view(history).spare_kept(hold));
        holds.retain(|hold| !self.view(history).has_hold(hold));
        holds
    }
}

impl History {
    /// For each keep, one that excuses what it has passed over, and acts while it does.
    fn excuses(&self, all: &[(Op, Slot, Op)]) -> Vec<Operation<'static>> {
        let mut all = all.to_vec();
        let by_slot = |a: Slot, b: Slot| self.by_age(&self.writer(a), &self.writer(b)).then(a.n.cmp(&b.n));
        all.sort_by(|a, b| {
            self.by_age(&a.0, &b.0).then_with(|| by_slot(a.1, b.1)).then_with(|| self.by_age(&a.2, &b.2))
        });
        all.dedup();
        let of_keep = |all: &[(Op, Slot, Op)]| {
            let mut hold = Operation::with([Aside::Upkeep.effect(), Effect::Op(Link::Needs, all[0].0)]);
            for same in all.chunk_by(|a, b| a.1 == b.1) {
                hold.effects.push(Effect::Keep(same[0].1.into()));
                hold.effects.extend(same.iter().map(|it| Effect::Excuse(it.2)));
            }
            hold
        };
        all.chunk_by(|a, b| a.0 == b.0).map(of_keep).collect()
    }

    /// The run for whose edit a step has written a hold.
    pub(super) fn served_by(&self, op: Op) -> Option<RunIx> {
        let effects = (!self.chain(op.chain).edits_text).then(|| self.effects(op))?;
        let [kind, Effect::Op(Link::Needs, edit), ..] = *effects else { return None };
        let is_lasting = !effects.iter().any(|it| matches!(it, Effect::Target(..)));
        (kind == Aside::Upkeep.effect() && is_lasting).then(|| self.chain(edit.chain).run)
    }
}

impl View<'_> {
    /// Adds the holds of one run's meetings, in a version that the run has made.
    fn hold_sites(self, meetings: &[Meeting], holds: &mut Vec<Operation<'static>>) {
        let (history, mut judged) = (self.history, FxHashSet::default());
        let mut by_seed = FxHashMap::<(RunIx, Slot), Vec<&Meeting>>::default();
        meetings.iter().for_each(|it| by_seed.entry((it.draft, it.seed)).or_default().push(it));
        for &Meeting { edit, draft, seed, beside, keep, .. } in meetings {
            let sight = Sight::of(self, history.chain(edit.chain).run).with(Drafts::Of([draft, beside]));
            let is_due = !judged.contains(&(draft, seed)) && affords(SITE_STEPS);
            let touch = is_due.then(|| sight.touch(seed, sight.marks_of(seed), draft)).flatten();
            let Some(touch) = touch.filter(|it| self.standing(it.op) == Standing::Reverted) else { continue };
            let site = Site::new(sight, seed, touch, SITE_BREAKS[1]);
            let slots = Vec::from_iter(site.touched().flat_map(Slots::each).chain([seed]).map(|slot| (draft, slot)));
            judged.extend(slots.iter().copied());
            let Some(mut claim) = site.claim(true, 0).filter(|claim| claim.replaces.is_empty()) else { continue };
            let here = slots.iter().filter_map(|it| by_seed.get(it)).flatten();
            let edits = here.clone().filter(|it| it.heir.is_none()).map(|it| it.edit);
            let edit = edits.max_by(|a, b| history.by_age(a, b));
            let edit = edit.map(|it| site.sole_reason().unwrap_or(history.edit_of(it)));
            let mut heirs: OpList = here.filter_map(|it| it.heir).collect();
            in_agreed_order(sight, &mut heirs);
            // A step cannot yield to a key, but the claim that is its reason does.
            claim.unless.clear();
            // It goes when the draft does, so that undoing its step leaves nothing.
            claim.needs.push(keep.unwrap_or(history.edit_of(touch.op)));
            let restored = claim.split_off_restored(sight);
            for piece in [claim].into_iter().chain(restored) {
                holds.extend(heirs.iter().filter_map(|&heir| hold_for(sight, piece.clone(), heir)));
                holds.extend(edit.and_then(|edit| hold_for(sight, piece, edit)));
            }
        }
    }

    /// The same for the paragraphs that the run has deleted around drafts.
    fn hold_paragraphs(self, meetings: &[Meeting], holds: &mut Vec<Operation<'static>>) {
        let (past, mut cuts, mut covered) = (Past::new(self), FxHashSet::default(), FxHashSet::default());
        for &Meeting { edit, draft, seed, .. } in meetings.iter().filter(|it| it.heir.is_none()) {
            let sight = Sight::of(self, self.history.chain(edit.chain).run);
            for cut in if covered.contains(&seed) { OpList::new() } else { Struck::cuts_beside(sight, seed) } {
                if past.has_passed_over(cut, draft) && cuts.insert(cut) && affords(SITE_STEPS) {
                    let is_new = |slot| past.saw(cut, self.history.writer(slot)) && !covered.contains(&slot);
                    let hold = Struck::drafts_in(sight, cut, is_new).and_then(|claim| hold_for(sight, claim, cut));
                    covered.extend(hold.iter().flat_map(Operation::repaired));
                    holds.extend(hold);
                }
            }
        }
    }

    /// The same for the lines that the run has written in, and that a draft would delete.
    fn hold_line_ends(self, meetings: &[Meeting], holds: &mut Vec<Operation<'static>>) {
        let mut judged = FxHashSet::default();
        for &Meeting { edit, draft, seed, .. } in meetings.iter().filter(|it| it.heir.is_none()) {
            let sight = Sight::of(self, self.history.chain(edit.chain).run).with(Drafts::Of([draft; 2]));
            let may_go = sight.run_of(seed.chain) != draft && judged.insert((draft, edit)) && affords(SITE_STEPS);
            let claim = may_go.then(|| against_undo(sight, sight.offset_of(seed))).flatten();
            let claim = claim.filter(|claim| claim.replaces.is_empty());
            let hold = claim.and_then(|claim| hold_for(sight, claim, self.history.edit_of(edit)));
            let is_new = |hold: &Operation| holds.last().is_none_or(|last| last.effects != hold.effects);
            let hold = hold.filter(is_new);
            holds.extend(hold);
        }
    }

    /// Takes out of a hold its covers of what a third run has come to keep since.
    fn spare_kept(self, hold: &mut Operation) {
        let run_of = |op: Op| self.history.chain(op.chain).run;
        let named = |effect: &Effect| if let Effect::Op(_, op) = *effect { Some(run_of(op)) } else { None };
        let runs = Vec::from_iter(hold.effects.iter().filter_map(named));
        let is_free = |it: &Stretch| {
            let mut keeps = self.marks().live_of_kind(it.marks, it.slots.start, MarkKind::Keep);
            !it.visible || !keeps.any(|op| self.acts(MarkKind::Keep, op) && !runs.contains(&run_of(op)))
        };
        for effect in std::mem::take(&mut hold.effects) {
            let Effect::Cover(slots) = effect else {
                hold.effects.push(effect);
                continue;
            };
            let mut free = Vec::from_iter(self.stretches_in(slots, NOBODY).filter(is_free).map(|it| it.slots));
            free.dedup_by(|next, last| last.join(*next));
            hold.effects.extend(free.into_iter().map(Effect::Cover));
        }
    }

    /// Whether an equal one has been written, or it marks nothing.
    fn has_hold(self, hold: &Operation) -> bool {
        hold.repaired().next().is_none_or(|slot| {
            let marks = self.marks().iter(self.fragment(self.point_before(slot).at).marks());
            let mut others = marks.filter(|it| matches!(it.kind, MarkKind::Keep | MarkKind::Cover)).map(|it| it.op(0));
            others.any(|op| self.history.effects(op) == &hold.effects[..] && self.counts(self.history, op))
        })
    }

    /// Whether each slot that some holds mark will show once they are written.
    pub(crate) fn marked_by_holds(self, holds: &[Operation]) -> FxHashMap<Slot, bool> {
        let lacks = |it: &Effect| matches!(*it, Effect::Op(Link::Needs, op) if self.standing(op) != Standing::InEffect);
        let (mut covered, mut excused) = (FxHashSet::default(), FxHashMap::<Slot, OpList>::default());
        for hold in holds.iter().filter(|hold| !hold.effects.iter().any(lacks)) {
            let mut kept = Vec::new();
            for &effect in &hold.effects {
                match effect {
                    Effect::Cover(slots) => covered.extend(slots.each()),
                    Effect::Keep(slots) => {
                        kept = slots.each().inspect(|&it| _ = excused.entry(it).or_default()).collect()
                    }
                    Effect::Excuse(op) => kept.iter().for_each(|&slot| excused.entry(slot).or_default().push(op)),
                    _ => {}
                }
            }
        }
        let kept = excused.into_iter().map(|(slot, excused)| {
            let marks = self.fragment(self.point_before(slot).at).marks();
            (slot, self.marks().shows(marks, slot.n, true, |kind, op| self.acts(kind, op) && !excused.contains(&op)))
        });
        kept.chain(covered.into_iter().map(|slot| (slot, false))).collect()
    }
}
