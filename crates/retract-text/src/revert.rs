//! Reverts and undos: each is one small change that raises the levels of some targets.

use smallvec::SmallVec;

use crate::change::Role;
use crate::checkout::{Standing, View, Watch};
use crate::history::Tally;
use crate::history::graph::Lvs;
use crate::local::{Effect, Link, Lv, Op, Operation, Ops, RunIx, Target};
use crate::review::Decision;
use crate::review::meter::affords;
use crate::{
    Action, AuthorKind, Choices, Document, Error, Hunk, Key, Lift, Preview, Report, RevertInfo, RunId, Selection,
    Signature, Size, Spot, Version, Written,
};

/// The attribute in which a revert of format 1 notes the ends of its span.
const SPAN: &str = "revert/span";
/// Who makes a previewed revert.
const PREVIEWER: &str = "the reviewer";

impl Document {
    /// The revert is `written.id.run`. Reverting what is already reverted names the same level, so it changes nothing.
    pub fn revert(&mut self, selection: &Selection, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.revert_with(selection, &Choices::default(), signature, key)
    }

    /// The same, with the reviewer's choices for contested passages.
    pub fn revert_with(
        &mut self,
        selection: &Selection,
        choices: &Choices,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        self.once(key, |document| {
            let (targets, mut levels) = (document.select(selection)?, Operation::default());
            let lifted = document.lifted_by(selection, &targets);
            let mut repairs = document.repairs_for(&targets, &document.odd_ones(&lifted));
            let decisions = document.decisions(&targets, (choices, Some(signature)), &mut repairs)?;
            let is_of_author = matches!(selection, Selection::Author(_));
            if !decisions.iter().all(Decision::only_keeps)
                && !targets.iter().any(|target| document.view().is_raised(target))
            {
                return document.settle_anew(decisions, signature, key);
            }
            let links = decisions.iter().flat_map(|decision| &decision.links);
            let kept: Vec<Ops> = links.filter(|it| it.0 == Link::Spares).flat_map(|it| it.1.edits.clone()).collect();
            let (mut further, mut found_held) = (Vec::new(), Vec::new());
            for target in targets {
                if is_of_author && document.held_parts(target.run).next().is_some() {
                    found_held.push(Effect::Op(Link::Judges, document.history.opening(target.run)));
                }
                let tied = document.tied_to(&target, &kept);
                let target = document.history.intern(target);
                further.extend((!tied.is_empty()).then(|| document.tying(target, tied)));
                levels.effects.push(Effect::Level { target, level: document.present.level(target) | 1 });
                if is_of_author || signature.kind != AuthorKind::Agent {
                    further.extend(document.overruling(target));
                }
            }
            let lift = |target| Effect::Level { target, level: document.present.level(target).next_multiple_of(2) };
            levels.effects.extend(lifted.into_iter().map(lift));
            levels
                .effects
                .extend(document.ends_of(selection).into_iter().flatten().map(|end| Effect::Op(Link::SpanEnd, end)));
            levels.effects.extend(found_held);
            let decisions = decisions.into_iter().map(|decision| decision.intern(&mut document.history));
            let operations: Vec<Operation> =
                [levels].into_iter().chain(decisions).chain(further).chain(repairs).collect();
            document.open(Role::Revert, signature, &operations, key)
        })
    }

    /// Works out a revert's repairs and choices and writes nothing, so that [`crate::Patience`] can tell how long that takes.
    pub fn try_planning(&mut self, selection: &Selection, choices: &Choices) -> Result<(), Error> {
        let targets = self.select(selection)?;
        let mut repairs = self.repairs_for(&targets, &self.odd_ones(&self.lifted_by(selection, &targets)));
        self.decisions(&targets, (choices, None), &mut repairs).map(drop)
    }

    /// Ends what agents chose to keep of a target that stands taken back already. They answer to their reviewers.
    fn overruling(&self, target: u32) -> Option<Operation<'static>> {
        let kept = self.kept_by_agents(&self.history.targets[target as usize]);
        let releases = kept.iter().map(|&(op, _)| Effect::Op(Link::Release, op));
        (self.present.level(target) % 2 == 1 && !kept.is_empty())
            .then(|| Operation::with(releases.chain([Effect::Target(Link::While, target)])))
    }

    /// Undoes a revert, a settlement or an undo.
    pub fn undo(&mut self, revert: RunId, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.lift(&self.undos(&[revert])[0], signature, key)
    }

    /// The same for one of several that were planned together.
    pub fn lift(&mut self, lift: &Lift, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| {
            let operations = document.undoing(lift, true)?;
            document.open(Role::Undo(lift.revert), signature, &operations, key)
        })
    }

    /// As [`Self::try_planning`], for an undo.
    pub fn try_undoing(&mut self, lift: &Lift) -> Result<(), Error> {
        let run = self.view().find_revert(lift.revert)?;
        let levels = self.turned_by(lift).unwrap_or_else(|| self.view().selected_levels(run));
        if self.affords_supposing(levels.iter().map(|&(target, _)| target)) {
            self.undoing(lift, true)?;
        }
        Ok(())
    }

    /// Counts the steps of supposing that some targets stood otherwise, which cannot be given up halfway.
    pub(crate) fn affords_supposing(&self, mut targets: impl Iterator<Item = u32>) -> bool {
        const TARGET_STEPS: usize = 400;
        const OPERATION_STEPS: usize = 20;
        targets.all(|target| {
            let all = self.history.target_ops(&self.history.targets[target as usize]);
            affords(TARGET_STEPS + OPERATION_STEPS * all.iter().map(|ops| ops.len() as usize).sum::<usize>())
        })
    }

    /// An undo with no repairs, for a copy on which only what it lifts matters.
    pub fn undo_on_trial(&mut self, revert: RunId, signature: &Signature) -> Result<Written, Error> {
        let operations = self.undoing(&self.undos(&[revert])[0], false)?;
        self.open(Role::Undo(revert), signature, &operations, None)
    }

    fn turned_by(&mut self, lift: &Lift) -> Option<Vec<(u32, u32)>> {
        let turns = lift.turns.as_ref()?.iter();
        Some(turns.map(|(target, level)| (self.history.intern(target.clone()), *level)).collect())
    }

    /// What the undo of a decision writes.
    fn levels_undoing(&mut self, run: RunIx) -> Vec<(u32, u32)> {
        let mut levels = self.view().levels_with_twins(run);
        let is_lifted = |(target, _): &(u32, u32)| self.history.targets[*target as usize].own;
        levels.extend(self.view().levels_written(run).into_iter().filter(is_lifted));
        if self.history.run(run).opening.role == Role::Settle {
            levels.push((self.history.intern(Target::whole(run)), 0));
        }
        levels.into_iter().map(|(target, level)| (target, self.level_undoing(target, level))).collect()
    }

    fn undoing(&mut self, lift: &Lift, repairs: bool) -> Result<Vec<Operation<'static>>, Error> {
        let named = self.view().find_revert(lift.revert)?;
        let (levels, run) = match self.turned_by(lift) {
            None => (self.levels_undoing(named), named),
            // What a toggle reverses is the step that gave its targets their present level.
            Some(levels) => {
                let writer = levels.first().and_then(|&(target, _)| self.view().level_writer(target));
                let writer = writer.and_then(|op| self.view().find_revert(self.history.run_of(op.chain).id).ok());
                (levels, writer.unwrap_or(named))
            }
        };
        let flipped = |to_odd: bool| {
            let flips = |&&(target, level): &&(u32, u32)| {
                let now = self.present.level(target);
                level > now && level % 2 != now % 2 && (level % 2 == 1) == to_odd
            };
            let targets = levels.iter().filter(flips).map(|&(target, _)| self.history.targets[target as usize].clone());
            targets.collect::<Vec<_>>()
        };
        let (held, lifted) = (flipped(true), flipped(false));
        let needs_none = !repairs || lift.is_inert() || self.view().leads_back(run, &levels);
        let undone = self.history.opening(run);
        let repairs = if needs_none { Vec::new() } else { self.repairs_at(undone, &levels, &held, &lifted) };
        let effects = levels.into_iter().map(|(target, level)| Effect::Level { target, level });
        let mark = lift.after.map(|after| Effect::Op(Link::Judges, self.history.opening(after)));
        Ok([Operation::with(effects.chain(mark))].into_iter().chain(repairs).collect())
    }

    fn odd_ones(&self, targets: &[u32]) -> Vec<Target> {
        let odd = targets.iter().filter(|&&target| self.present.level(target) % 2 == 1);
        odd.map(|&target| self.history.targets[target as usize].clone()).collect()
    }

    /// What a revert would do now.
    pub fn preview(&mut self, selection: &Selection) -> Result<Preview, Error> {
        self.preview_with(selection, &Choices::default())
    }

    /// The same with choices. Where there are any, or earlier ones to end, it is tried on a copy.
    pub fn preview_with(&mut self, selection: &Selection, choices: &Choices) -> Result<Preview, Error> {
        self.preview_by(&previewer(PREVIEWER, AuthorKind::Person), selection, choices)
    }

    /// The same for one reviewer, whose choices do not yield to their own earlier ones, and who may be an agent.
    pub fn preview_by(
        &mut self,
        reviewer: &Signature,
        selection: &Selection,
        choices: &Choices,
    ) -> Result<Preview, Error> {
        let targets = self.select(selection)?;
        // Earlier choices stand or fall with a revert, which supposing one does not follow.
        let has_choices = targets
            .iter()
            .any(|target| !self.history.choices(target.run).is_empty() || !self.tied_to(target, &[]).is_empty());
        let lifted = self.odd_ones(&self.lifted_by(selection, &targets));
        let repairs = self.repairs_for(&targets, &lifted);
        let contested = self.view().contested(&targets, &repairs);
        let is_plain =
            self.decisions(&targets, (choices, Some(reviewer)), &mut Vec::new())?.is_empty() && repairs.is_empty();
        let (report, hunks) = if is_plain && !has_choices {
            self.present.suppose(&self.history, &targets, &lifted, &mut Watch::Nothing);
            let report = self.view().supposed_report(&targets);
            (
                report,
                self.present.hunks_undone_by(|present, watch| present.suppose(&self.history, &lifted, &targets, watch)),
            )
        } else {
            let mut copy = self.clone();
            // Only a choice with `seen` depends on who makes it, and reports name the previewer otherwise.
            let revert = copy
                .revert_with(
                    selection,
                    choices,
                    &previewer(choices.seen.as_ref().map_or(PREVIEWER, |_| &reviewer.author), reviewer.kind),
                    None,
                )?
                .id
                .run;
            (copy.report(revert)?, copy.effect(revert)?)
        };
        let Report { kept, check, mut spots, .. } = report;
        to_older_text(&mut spots, &hunks);
        Ok(Preview { hunks, kept, check, spots, contested })
    }

    /// What a revert or an undo removed and restored when it was made. Costs in proportion to the changes since.
    pub fn effect(&mut self, revert: RunId) -> Result<Vec<Hunk>, Error> {
        self.effect_with(revert, &[])
    }

    /// The same, together with those of `others` that were written directly before it.
    pub fn effect_with(&mut self, revert: RunId, others: &[RunId]) -> Result<Vec<Hunk>, Error> {
        let (change, parents) = self.step_of(revert, others)?;
        let (after, before) = (self.history.cuts(&[change]), self.history.cuts(&parents));
        self.present.look_at(&self.history, after, &mut Watch::Nothing);
        let hunks = self.present.hunks_undone_by(|present, watch| _ = present.look_at(&self.history, before, watch));
        self.look_at_present();
        Ok(hunks)
    }

    /// A revert's change, and the version that it and those of `others` before it were made on.
    fn step_of(&self, revert: RunId, others: &[RunId]) -> Result<(Lv, Lvs), Error> {
        let history = &self.history;
        let change = history.graph.change_of(history.lv(history.opening(self.view().find_revert(revert)?))).end - 1;
        let mut parents = history.graph.parents(change);
        while let [only] = parents[..]
            && others.contains(&history.chain(history.graph.op(only).chain).name)
        {
            parents = history.graph.parents(only);
        }
        Ok((change, parents))
    }

    /// Whether taking back a revert's edits would have removed or restored other words at `version` than it did when the
    /// revert was made, with `others` as for [`Self::effect_with`]. Costs in proportion to the changes since.
    pub fn differs_at(&mut self, revert: RunId, others: &[RunId], version: &Version) -> Result<bool, Error> {
        let (then, before) = (self.cuts_at(version)?, self.history.cuts(&self.step_of(revert, others)?.1));
        let levels = self.view().selected_levels(self.view().find_revert(revert)?);
        let named =
            |&(target, level): &(u32, u32)| (level % 2 == 1).then(|| self.history.targets[target as usize].clone());
        let targets: Vec<Target> = levels.iter().filter_map(named).collect();
        let [then, before] = [then, before].map(|cuts| {
            let (history, present) = (&self.history, &mut self.present);
            present.look_at(history, cuts, &mut Watch::Nothing);
            present.suppose(history, &targets, &[], &mut Watch::Nothing);
            let hunks = present.hunks_undone_by(|present, watch| present.suppose(history, &[], &targets, watch));
            hunks.into_iter().map(|hunk| (hunk.removed, hunk.inserted)).collect::<Vec<_>>()
        });
        self.look_at_present();
        Ok(then != before)
    }

    /// The reverts and undos whose signatures have this time, by name.
    pub fn reverts_at(&self, time_ms: u64) -> impl Iterator<Item = RunId> {
        self.history.revert_runs.range((time_ms, RunId(0))..=(time_ms, RunId(u64::MAX))).map(|&(_, revert)| revert)
    }

    /// The revert that an undo names. Constant time.
    pub fn undone_by_undo(&self, undo: RunId) -> Option<RunId> {
        match self.history.run(self.history.find_run(undo).ok()?).opening.role {
            Role::Undo(undone) => Some(undone),
            _ => None,
        }
    }

    /// Reverts and undos, by time and then name.
    pub fn reverts(&self) -> impl DoubleEndedIterator<Item = RunId> {
        self.history.revert_runs.iter().map(|&(_, revert)| revert)
    }

    pub fn revert_info(&self, revert: RunId) -> Option<RevertInfo> {
        self.view().revert_info(revert)
    }
}

fn previewer(author: &str, kind: AuthorKind) -> Signature {
    let (author, label, origin) = (author.into(), String::new(), String::new());
    Signature { author, kind, label, origin, time_ms: 0, nonce: 0, automatic: false, token: None }
}

/// Puts a preview's spots where they are in the text before its hunks.
fn to_older_text(spots: &mut [Spot], hunks: &[Hunk]) {
    let mut growth = Size::default();
    let ends = |hunk: &Hunk| {
        let (start, [removed, inserted]) =
            (hunk.at + growth, [&hunk.removed, &hunk.inserted].map(|text| Size::of(text)));
        growth = growth + inserted - removed;
        (hunk.at..hunk.at + removed, start..start + inserted)
    };
    let hunks: Vec<_> = hunks.iter().map(ends).collect();
    let older = |at: Size, rounds_up: bool| {
        let begun = hunks.partition_point(|(_, new)| new.start <= at);
        match hunks[..begun].last() {
            None => at,
            Some((old, new)) if at > new.end || (at == new.end && at > new.start) => old.end + (at - new.end),
            Some((old, new)) if rounds_up && (at > new.start || new.is_empty()) => old.end,
            Some((old, _)) => old.start,
        }
    };
    for spot in spots {
        // In a long passage a spot is only its own words, and otherwise it takes in what goes at its ends.
        let is_tight = spot.outcomes.len() < spot.actions.len().max(1) && spot.len.chars > 0;
        let (start, end) = (older(spot.at, is_tight), older(spot.at + spot.len, !is_tight));
        (spot.at, spot.len, spot.revert) = (start, end.max(start) - start, None);
    }
}

impl View<'_> {
    /// The revert or settlement that a line of undos began with.
    fn first_decision(&self, mut revert: RunIx) -> RunIx {
        while let Role::Undo(undone) = self.history.run(revert).opening.role
            && let Some(earlier) = self.history.find_run(undone).ok().filter(|&earlier| earlier < revert)
        {
            revert = earlier;
        }
        revert
    }

    /// Whether writing some levels gives the very state that there was before a revert.
    fn leads_back(&self, revert: RunIx, levels: &[(u32, u32)]) -> bool {
        let (history, since) = (self.history, self.history.lv(self.history.opening(revert)));
        // The count below visits every revert, and a request with many lifts asks this for each.
        let is_later_work =
            |run: RunIx| history.run(run).opening.role.edits_text() && history.lv(history.opening(run)) >= since;
        if (revert..history.runs.len() as RunIx).any(is_later_work) {
            return false;
        }
        let runs = history.revert_runs.iter().filter_map(|&(_, run)| history.find_run(run).ok());
        let later = runs.map(|run| history.opening(run)).filter(|&opening| history.lv(opening) >= since);
        let is_as_before = |target: u32| {
            let earlier = history.uses(target).levels.iter().filter(|(op, _)| history.lv(*op) < since);
            let written = levels.iter().filter(|(one, _)| *one == target).map(|&(_, level)| level);
            earlier.map(|&(_, level)| level).max().unwrap_or(0) % 2 == written.fold(self.level(target), u32::max) % 2
        };
        // A settlement is undone by a level on its own run.
        let is_older = |target: &u32| history.lv(history.opening(history.targets[*target as usize].run)) < since;
        since + later.map(|opening| history.chain(opening.chain).next_seq).sum::<u32>() == history.graph.len
            && (0..history.targets.len() as u32).filter(is_older).all(is_as_before)
    }

    fn revert_info(&self, revert: RunId) -> Option<RevertInfo> {
        let (run, history) = (self.find_revert(revert).ok()?, &self.history);
        let (info, first) = (self.levels_info(revert)?, self.first_decision(run));
        if history.run(first).opening.role != Role::Settle {
            return Some(info);
        }
        // A settlement stands while its own level is even, which is the other way round.
        let own = history.find_target(&Target::whole(first));
        let undo = own.filter(|&target| self.level(target) % 2 == 1).and_then(|target| self.level_writer(target));
        let (mut settlement, mut runs) = (None, Vec::new());
        for effect in history.effects(history.opening(first)) {
            match *effect {
                Effect::Settles(index) => settlement = Some(Action::named(&history.attributes[index as usize].1)),
                Effect::Target(Link::While, target) => runs.push(history.run(history.targets[target as usize].run).id),
                _ => {}
            }
        }
        Some(RevertInfo {
            runs,
            holds: Vec::new(),
            whole: false,
            takes_back: !info.takes_back && !info.is_inert,
            redundant: info.redundant && run != first,
            reverted: self.standing(history.opening(first)) == Standing::InEffect,
            undone_by: if run == first { undo.map(|op| history.run_of(op.chain).id) } else { info.undone_by },
            settlement,
            ..info
        })
    }

    fn levels_info(&self, revert: RunId) -> Option<RevertInfo> {
        let (run, history) = (self.find_revert(revert).ok()?, &self.history);
        let levels_of = |step: RunIx| self.levels_joined(step).unwrap_or_else(|| self.selected_levels(step));
        let levels = levels_of(run);
        let toggle = history.toggle(run);
        let is_inert = toggle.is_some() && levels.is_empty();
        let named = if is_inert { levels_of(history.decision_of(run)) } else { levels.clone() };
        let targets = || named.iter().map(|&(target, _)| &history.targets[target as usize]);
        let lifted =
            |&(target, level): &(u32, u32)| self.level_writer(target).filter(|_| self.level(target) % 2 != level % 2);
        let takes_back = levels.iter().any(|&(_, level)| level % 2 == 1);
        let tally = Tally::of(history, [toggle.map_or(run, |toggle| toggle.step)]);
        let cancelled_by = tally.deciding(run).filter(|_| tally.is_cancelled(run));
        let toggled_by = toggle.and_then(|own| {
            let is_reverse = |&other: &RunIx| history.toggle(other).is_some_and(|it| it.count % 2 != own.count % 2);
            cancelled_by.or(tally.deciding(own.step).filter(is_reverse))
        });
        // A later revert does not undo the lift of an earlier one.
        let is_lifted = levels.iter().all(|it| lifted(it).is_some()) && (takes_back || toggle.is_none());
        let by_level = levels.first().and_then(lifted).filter(|_| is_lifted);
        let counts = cancelled_by.or(toggled_by).is_none();
        let held = levels.iter().filter(|&&(target, level)| counts && level % 2 == 1 && self.level(target) % 2 == 1);
        let held = held.filter(|&&(target, _)| history.join(run).is_none() || history.is_left_to(run, target));
        let holds = Vec::from_iter(held.map(|&(target, _)| history.run(history.targets[target as usize].run).id));
        let undone_by = by_level.map(|op| history.chain(op.chain).run).or(toggled_by).map(|it| history.run(it).id);
        let opening = &history.run(run).opening;
        let own = history.lv(history.opening(run));
        let done_before = |&(target, level): &(u32, u32)| {
            let writes = history.uses(target).levels.iter();
            let mut alike = writes.filter(|write| write.1 == level).map(|write| history.lv(write.0));
            alike.any(|other| other < own && history.graph.reaches(&[own], other))
        };
        Some(RevertInfo {
            revert,
            change: history.id(history.lv(history.opening(run))),
            signature: opening.signature.clone(),
            undoes: if let Role::Undo(undone) = opening.role { Some(undone) } else { None },
            runs: targets().map(|target| history.run(target.run).id).collect(),
            whole: targets().all(|target| target.edits.is_empty()),
            takes_back,
            redundant: levels.iter().all(done_before),
            reverted: !holds.is_empty() || named.iter().all(|&(target, _)| self.stands_reverted(target)),
            holds,
            undone_by,
            cancelled_by: cancelled_by.map(|lift| history.run(lift).id),
            is_toggle: toggle.is_some(),
            is_inert,
            settlement: None,
        })
    }

    pub(crate) fn find_revert(&self, revert: RunId) -> Result<RunIx, Error> {
        let run = self.history.find_run(revert)?;
        let is_revert = matches!(self.history.run(run).opening.role, Role::Revert | Role::Undo(_) | Role::Settle);
        if is_revert { Ok(run) } else { Err(Error::UnknownRun(revert)) }
    }

    pub(crate) fn all_levels_written(&self, revert: RunIx) -> Vec<(u32, u32)> {
        let mut levels = Vec::new();
        self.history.chain(self.history.opening(revert).chain).each_effect(0..1, |_, effect| {
            if let Effect::Level { target, level } = effect {
                levels.push((target, level));
            }
        });
        levels
    }

    /// Without those that only an outdated copy of its request wrote.
    pub(crate) fn levels_written(&self, revert: RunIx) -> Vec<(u32, u32)> {
        let mut levels = self.all_levels_written(revert);
        levels.retain(|&(target, level)| !self.is_left_to_others(self.history.opening(revert), target, level));
        levels
    }

    /// The levels that a revert or an undo wrote on what was first selected, leaving out twins and lifted withdrawals.
    pub(crate) fn selected_levels(&self, revert: RunIx) -> Vec<(u32, u32)> {
        let written = |run: RunIx| {
            let mut levels = self.levels_written(run);
            levels.retain(|&(target, _)| !self.history.targets[target as usize].own);
            levels
        };
        let (first, mut levels) = (self.first_decision(revert), written(revert));
        if self.history.join(first).is_none() {
            let is_settlement = self.history.run(first).opening.role == Role::Settle;
            levels.truncate(if is_settlement { 1 } else { written(first).len() });
        }
        levels
    }

    /// Those, and then the levels of their twins: all that an undo wrote along with them, and any that stand now.
    pub(crate) fn levels_with_twins(&self, revert: RunIx) -> Vec<(u32, u32)> {
        let selected = self.selected_levels(revert);
        let mut levels = self.levels_written(revert);
        levels.retain(|&(target, _)| !self.history.targets[target as usize].own);
        let along = levels.len();
        for (twin, level) in selected.iter().flat_map(|&(target, level)| self.twins(revert, target, level)) {
            match levels[selected.len()..along].iter_mut().find(|(target, _)| *target == twin) {
                Some((_, written)) => *written = level.max(*written),
                None => levels.push((twin, level)),
            }
        }
        levels
    }

    /// The earliest of the changes that wrote a target's present level.
    pub(crate) fn level_writer(&self, target: u32) -> Option<Op> {
        let writers = self
            .history
            .uses(target)
            .levels
            .iter()
            .filter(|(_, level)| *level == self.level(target))
            .map(|(op, _)| *op);
        writers.min_by_key(|&op| (self.history.clock(op), self.history.run_of(op.chain).id))
    }

    /// Whether a target is odd, or reverts of other targets hold all its edits.
    pub(crate) fn stands_reverted(&self, target: u32) -> bool {
        let held = |ops: &Ops| self.standings_of(*ops).all(|(standing, _)| standing != Standing::InEffect);
        let named = &self.history.targets[target as usize];
        let others = self.history.run(named.run).targets.iter().any(|&other| self.level(other) % 2 == 1);
        self.level(target) % 2 == 1 || (others && self.edits_in(named).iter().all(held))
    }

    /// A target's operations that wrote or deleted something.
    pub(crate) fn edits_in(&self, target: &Target) -> SmallVec<[Ops; 1]> {
        let mut edits = Vec::new();
        for Ops { chain, start, end } in self.history.target_ops(target) {
            let held = self.history.chain(chain);
            held.each_stroke(start..end, |_, ops| {
                let mut counts = held.chars_before(ops.start) < held.chars_before(ops.end);
                held.each_effect(ops.clone(), |_, effect| counts |= matches!(effect, Effect::Delete(_)));
                edits.extend(counts.then_some(Ops { chain, start: ops.start, end: ops.end }));
            });
        }
        Ops::normalize(edits)
    }

    /// The ends that a revert noted for its span.
    fn noted_span(&self, revert: Op) -> SmallVec<[Op; 2]> {
        let (history, mut ends) = (self.history, SmallVec::new());
        for &effect in history.effects(revert) {
            match effect {
                Effect::Op(Link::SpanEnd, end) => ends.push(end),
                Effect::Attribute(index) if history.attributes[index as usize].0 == SPAN => {
                    let names = history.attributes[index as usize].1.split(' ');
                    ends.extend(names.filter_map(|name| Some(history.find_change(&name.parse().ok()?).ok()?.0)));
                }
                _ => {}
            }
        }
        ends
    }

    /// The levels of the reverts that name the very same edits in another way or by another copy, or the same span.
    /// Passages are a part even when they are all, so they count only in a race. A later revert of a run that is still
    /// open holds more. The revert of an author leaves those that it found standing.
    fn twins(&self, revert: RunIx, target: u32, level: u32) -> Vec<(u32, u32)> {
        let (history, own) = (&self.history, self.history.opening(revert));
        let named = &history.targets[target as usize];
        let is_later = |other| history.lv(other) > history.lv(own);
        let span = self.noted_span(own);
        let first = history.opening(self.first_decision(revert));
        let (mut twins, edits) = (Vec::new(), std::cell::LazyCell::new(|| self.standing_edits_in(named)));
        let runs = [named.run].into_iter().chain(self.runs_with_copies_of(named.run));
        for &other in runs.flat_map(|run| &history.run(run).targets).filter(|&&other| other != target) {
            if level % 2 == 1 && self.level(other) % 2 == 1 {
                let others = &history.targets[other as usize];
                let same_edits = self.standing_edits_in(others) == *edits;
                let alike = |op| same_edits || (!span.is_empty() && self.noted_span(op) == span);
                let is_open = others.edits.is_empty() && history.run(others.run).closed_ms.is_none();
                let writes = history.uses(other).levels.iter();
                let is_span = |op| !span.is_empty() || !self.noted_span(op).is_empty();
                let found_held = Effect::Op(Link::Judges, history.opening(others.run));
                let is_left = |op| !is_later(op) && history.effects(first).contains(&found_held);
                let counts = |op| {
                    history.levels_race((own, target), (op, other))
                        || (is_span(op) && !(is_open && is_later(op)) && !is_left(op))
                };
                let same = writes.filter(|&&(op, level)| level % 2 == 1 && alike(op) && counts(op));
                twins.extend(same.map(|&(_, level)| (other, level)).max());
            }
        }
        twins
    }
}
