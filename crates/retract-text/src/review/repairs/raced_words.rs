//! A revert, an undo or a Ctrl-Z cannot judge what raced it. So a server that holds both judges the words where they met.
//!
//! Its repairs are marks and soft spaces, which show the same if several servers write them.

use std::collections::BTreeSet;

use super::strip::{gap_start, is_wordless, words_at};
use super::{Decided, Repairer, SEAM_STEPS, Turn};
use crate::change::Role;
use crate::checkout::{MarkKind, OpSet, Standing, View};
use crate::local::{Effect, Link, Op, Ops, Slots, Target};
use crate::review::choices::Decision;
use crate::review::meter::{affords, is_spent};

/// So much of the text around a place is searched for the turned edits.
const MOST_STRETCHES: usize = 256;
/// What finding some slots costs.
const FINDING_STEPS: usize = 16;

impl View<'_> {
    /// Adds the repairs for what a `step` and some `racers` have formed, as far as the review may go on.
    pub(crate) fn raced_words(self, step: Op, racers: &[Ops], repairs: &mut Vec<Decision>) {
        let (history, [held, lifted]) = (self.history, self.turned_by_step(step));
        let undone = match history.run_of(step.chain).opening.role {
            Role::Undo(revert) => history.find_run(revert).ok().map(|run| history.opening(run)),
            _ => None,
        };
        let turn = Turn { held: &held, lifted: &lifted, undone };
        let Some(turned) = affords(SEAM_STEPS).then(|| turn.edits(history)) else { return };
        let mut repairer = Repairer::new(self, turn, &turned, Decided::default());
        // What earlier rules formed stays as it read.
        let is_new = |chain| history.run_of(chain).opening.has_races_mended();
        let (mut judged, is_restore) = (BTreeSet::new(), history.is_restore(history.chain(step.chain).run));
        for &racer in racers.iter().filter(|racer| is_new(racer.chain) || is_new(step.chain)) {
            let [first, last] = [racer.start, racer.end - 1].map(|seq| Op { chain: racer.chain, seq });
            if is_spent()
                || history.have_met_elsewhere([step, last])
                || repairer.past.saw(first, step)
                || self.is_copy(first, step)
            {
                continue;
            }
            let reach = self.reach_of(racer).into_iter().flat_map(|slots| self.stretches_in(slots, &turned));
            for stretch in reach.take_while(|_| affords(FINDING_STEPS)) {
                for offset in [stretch.start(), stretch.end()].map(|point| self.offset_of(point).chars) {
                    if judged.insert(offset) && self.is_near(offset, &turned) {
                        repairer.drop_empty_line(offset, Some([step, last]));
                        if !is_wordless(self, offset) && affords(SEAM_STEPS) {
                            repairer.mend_words(words_at(self, offset));
                        }
                        // A plain space would show once for each server.
                        let is_plain = |it: &Decision| {
                            !it.operation.text.is_empty()
                                && !it.operation.effects.contains(&Effect::Number(Link::Soft, 1))
                        };
                        let mut found = std::mem::take(&mut repairer.repairs);
                        found.retain(|it| !(is_restore && self.takes_room_of_typist(it)));
                        if !is_spent() && !found.iter().any(|it| is_plain(it) || self.overrules(it, &turned)) {
                            repairs.extend(found);
                        }
                    }
                }
            }
        }
    }

    /// Whether a repair hides a space as the double of the one that an open run has just written. A restore leaves such a
    /// run for its writer to go on, and their next word would join the one that has come back.
    fn takes_room_of_typist(self, repair: &Decision) -> bool {
        let (history, effects) = (self.history, &repair.operation.effects);
        let follows_last_key = |effect: &Effect| {
            let Effect::Cover(space) = *effect else { return false };
            self.offset_of(self.point_before(space.first())).chars.checked_sub(1).is_some_and(|at| {
                let key = self.slot_at(at).0;
                let (chain, run) = (history.chain(key.chain), history.run_of(key.chain));
                let later =
                    history.written(Ops { chain: key.chain, start: history.writer(key).seq + 1, end: chain.next_seq });
                run.closed_ms.is_none() && later.each().all(|it| history.is_aside(history.writer(it)))
            })
        };
        effects.contains(&Effect::Number(Link::Soft, 1)) && effects.iter().any(follows_last_key)
    }

    /// Whether an operation is part of a step that turns the same edits the same way as another. Each has judged their words.
    fn is_copy(self, op: Op, step: Op) -> bool {
        let turned = |op: Op| {
            let levels = self.history.levels_turned(self.history.chain(op.chain).run).into_iter();
            // An undo also cancels the step that it names.
            let levels = levels.filter(|&(target, _)| self.history.step_named(target).is_none());
            BTreeSet::from_iter(levels.map(|(target, level)| (target, level % 2)))
        };
        [op, step].iter().all(|it| !self.history.chain(it.chain).edits_text)
            && !turned(op).is_empty()
            && turned(op) == turned(step)
    }

    /// Whether a repair would hide what a standing edit typed, or show what one deleted. Nobody has chosen that, so
    /// the word stays `merged`. Only what the `turned` edits had hidden may be kept away.
    fn overrules(self, repair: &Decision, turned: &OpSet) -> bool {
        let (history, stands) = (self.history, |op: Op| self.standing(op) == Standing::InEffect);
        let marks = |slot| self.fragment(self.point_before(slot).at).marks();
        let letters = |slots: Slots| slots.each().filter(|&slot| !history.char(slot).is_whitespace());
        repair.operation.effects.iter().any(|effect| match *effect {
            Effect::Cover(slots) => letters(slots).any(|slot| {
                let is_own_sign = !history.char(slot).is_alphanumeric() && turned.holds(history.writer(slot));
                stands(history.writer(slot))
                    && !is_own_sign
                    && !self.marks().hiders(marks(slot), slot.n).any(|(_, op)| turned.holds(op))
            }),
            Effect::Keep(slots) => letters(slots).any(|slot| {
                let is_excused = |op: Op| repair.operation.effects.contains(&Effect::Excuse(op));
                self.marks().of_kind(marks(slot), slot.n, MarkKind::Delete).any(|op| stands(op) && is_excused(op))
            }),
            _ => false,
        })
    }

    /// The targets that a step has named: those that stand taken back, and the others.
    fn turned_by_step(self, step: Op) -> [Vec<Target>; 2] {
        let (history, mut targets) = (self.history, [Vec::new(), Vec::new()]);
        let redone = history.effects(step).iter().filter_map(|effect| match *effect {
            Effect::Op(Link::Release, ctrl_z) => Some(ctrl_z),
            _ => None,
        });
        for op in redone.chain([step]) {
            for effect in history.effects(op) {
                let (target, is_held) = match *effect {
                    Effect::Level { target, .. } => (target, self.level(target) % 2 == 1),
                    Effect::Target(Link::Withdraw, target) => (target, self.standing(op) == Standing::InEffect),
                    _ => continue,
                };
                targets[usize::from(!is_held)].push(history.targets[target as usize].clone());
            }
        }
        targets
    }

    /// The slots that some operations wrote or marked, and those of the edits that they turned.
    fn reach_of(self, racer: Ops) -> Vec<Slots> {
        let (history, mut all, mut steps) = (self.history, Vec::new(), Vec::new());
        let mut add = |ops: Ops, steps: &mut Vec<Op>| {
            all.push(history.written(ops));
            history.chain(ops.chain).each_effect(ops.start..ops.end, |seq, effect| match effect {
                Effect::Delete(slots) | Effect::Cover(slots) | Effect::Keep(slots) => all.push(slots),
                Effect::Level { .. } | Effect::Target(Link::Withdraw, _) | Effect::Op(Link::Release, _) => {
                    steps.push(Op { chain: ops.chain, seq });
                }
                _ => {}
            });
        };
        // A repair calls for no other.
        if history.run_of(racer.chain).opening.role != Role::Attributes && affords(racer.len() as usize) {
            add(racer, &mut steps);
        }
        steps.dedup();
        let targets = steps.into_iter().flat_map(|step| self.turned_by_step(step)).flatten();
        let turned = targets.flat_map(|target| history.target_ops(&target)).filter(|ops| !ops.is_empty());
        turned.take_while(|ops| affords(ops.len() as usize)).for_each(|ops| add(ops, &mut Vec::new()));
        Slots::normalize(all).into_vec()
    }

    /// Whether some edits wrote or marked anything among the words at an offset.
    fn is_near(self, offset: u32, edits: &OpSet) -> bool {
        let words = words_at(self, offset);
        let mut left = words.len() as u32;
        let stretches = gap_start(self, words.start).into_iter().flat_map(|at| self.stretches(at, true, edits));
        for stretch in stretches.take(MOST_STRETCHES).take_while(|_| affords(FINDING_STEPS)) {
            let mut marks = self.marks().iter(stretch.marks).take_while(|_| affords(1));
            if stretch.visible && left == 0 {
                break;
            }
            if stretch.written || marks.any(|it| it.kind != MarkKind::Excuse && edits.holds(it.op(stretch.slots.start)))
            {
                return true;
            }
            left = left.saturating_sub(if stretch.visible { stretch.slots.len() } else { 0 });
        }
        false
    }
}
