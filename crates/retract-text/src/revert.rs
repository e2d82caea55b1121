//! Reverts, each of which is one small change that raises the levels of some targets, and what is told of them.

use smallvec::SmallVec;

use crate::change::Role;
use crate::checkout::{Standing, View, Watch};
use crate::history::Level;
use crate::history::graph::Lvs;
use crate::local::{Effect, Link, Lv, Op, Operation, Ops, RunIx, Target};
use crate::review::Decision;
use crate::review::meter::affords;
use crate::runs::is_edit;
use crate::{
    Action, AuthorKind, Choices, Document, Error, Hunk, Key, Preview, Report, RevertInfo, RunId, Selection, Signature,
    Size, Spot, Version, Written,
};

/// The attribute in which a revert of format 1 notes the ends of its span.
const SPAN: &str = "revert/span";
/// Who makes a previewed revert.
const PREVIEWER: &str = "the reviewer";

pub(crate) enum Planned {
    Revert(Vec<Operation<'static>>),
    /// It raises no level, and only chooses anew.
    Settlement(Vec<Decision>),
}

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
        let cancelled = |it: &mut Self| it.cancelled_and_found(selection)[0].iter().map(|&(step, _)| step).collect();
        let plan = |it: &mut Self| it.plan_revert(selection, choices, signature);
        self.once(key, |document| match document.planning(cancelled, plan)? {
            Planned::Revert(operations) => document.open(Role::Revert, signature, &operations, key),
            Planned::Settlement(decisions) => document.settle_anew(decisions, signature, key),
        })
    }

    pub(crate) fn plan_revert(
        &mut self,
        selection: &Selection,
        choices: &Choices,
        by: &Signature,
    ) -> Result<Planned, Error> {
        let (mut targets, [mut cancelled, mut found]) = (self.select(selection)?, self.cancelled_and_found(selection));
        cancelled.extend(self.copies_outdated_by(&cancelled));
        if matches!(selection, Selection::Author(_) | Selection::Unaccepted(_)) {
            // What is left of a run may be just what another revert holds.
            targets.retain(|target| {
                let held = self.history.find_target(target).filter(|&it| self.present.level(it) % 2 == 1);
                let held = held.filter(|_| self.kept_by_agents(target).is_empty());
                found.extend(held.map(|it| (it, self.history.next_level(it, true))));
                held.is_none()
            });
        }
        let opening = |&(step, _): &Level| self.history.opening(self.history.targets[step as usize].run);
        let Some(oldest) = cancelled.iter().map(opening).min_by(|a, b| self.history.by_age(a, b)) else {
            return self.plan_targets((selection, targets), [&[], &found], choices, by);
        };
        // The runs are taken back from the text as it is without the author's steps.
        let levels = [&cancelled[..], &found].concat();
        let repairs = self.repairs_since(self.history.chain(oldest.chain).run, &levels);
        self.present.suppose_levels(&self.history, &levels, &mut Watch::Nothing);
        let mut planned = self.plan_targets((selection, targets), [&cancelled, &found], choices, by);
        self.present.suppose_levels(&self.history, &[], &mut Watch::Nothing);
        if let Ok(Planned::Revert(operations)) = &mut planned {
            operations.extend(repairs);
        }
        planned
    }

    fn plan_targets(
        &mut self,
        (selection, targets): (&Selection, Vec<Target>),
        [cancelled, found]: [&[Level]; 2],
        choices: &Choices,
        by: &Signature,
    ) -> Result<Planned, Error> {
        let lifted = self.lifted_by(selection, &targets);
        let mut repairs = self.repairs_for(&targets, &self.odd_ones(&lifted), &[]);
        let decisions = self.decisions(&targets, (choices, Some(by)), &mut repairs)?;
        let is_of_author = matches!(selection, Selection::Author(_) | Selection::Unaccepted(_));
        let raises = is_of_author || targets.iter().any(|target| self.view().is_raised(target));
        if !raises && !decisions.iter().all(Decision::only_keeps) {
            return Ok(Planned::Settlement(decisions));
        }
        let links = decisions.iter().flat_map(|decision| &decision.links);
        let kept: Vec<Ops> = links.filter(|it| it.0 == Link::Spares).flat_map(|it| it.1.edits.clone()).collect();
        if !kept.is_empty() && targets.iter().all(|target| self.view().is_raised(target)) {
            // What is kept meets other neighbours than it had, and than the default would leave.
            repairs = self.repairs_for(&targets, &self.odd_ones(&lifted), &Ops::normalize(kept.iter().copied()));
            if !repairs.is_empty() {
                self.decisions(&targets, (choices, Some(by)), &mut repairs)?;
            }
        }
        affords(0).then_some(()).ok_or(Error::Lengthy)?;
        let (mut levels, mut further, mut found_in_part) = (Vec::new(), Vec::new(), Vec::new());
        for target in targets {
            if is_of_author && self.held_parts(target.run).next().is_some() {
                found_in_part.push(Effect::Op(Link::Judges, self.history.opening(target.run)));
            }
            let tied = self.tied_to(&target, &kept);
            let target = self.history.intern(target);
            further.extend((!tied.is_empty()).then(|| self.tying(target, tied)));
            levels.push((target, self.history.next_level(target, true)));
            if is_of_author || by.kind != AuthorKind::Agent {
                further.extend(self.overruling(target));
            }
        }
        levels.extend(cancelled);
        levels.extend(lifted.into_iter().map(|target| (target, self.history.next_level(target, false))));
        let mut first = Operation::raising(&levels);
        first.effects.extend(self.ends_of(selection).into_iter().flatten().map(|end| Effect::Op(Link::SpanEnd, end)));
        first.effects.extend(found_in_part);
        first.effects.extend(choices.clause.iter().flat_map(|clause| self.noting_clause(clause).effects));
        let second = (!found.is_empty()).then(|| Operation::raising(found));
        let decisions = decisions.into_iter().map(|decision| decision.intern(&mut self.history));
        let mut operations = [first].into_iter().chain(second).chain(decisions).chain(further).chain(repairs).collect();
        self.try_choices(&mut operations, by)?;
        Ok(Planned::Revert(operations))
    }

    /// Ends what agents chose to keep of a target that stands taken back already. They answer to their reviewers.
    fn overruling(&self, target: u32) -> Option<Operation<'static>> {
        let kept = self.kept_by_agents(&self.history.targets[target as usize]);
        let releases = kept.iter().map(|&(op, _)| Effect::Op(Link::Release, op));
        (self.present.level(target) % 2 == 1 && !kept.is_empty())
            .then(|| Operation::with(releases.chain([Effect::Target(Link::While, target)])))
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
        let cancels = !self.cancelled_and_found(selection)[0].is_empty();
        let lifted = self.odd_ones(&self.lifted_by(selection, &targets));
        let repairs = self.foresee_repairs(&targets, &lifted);
        let contested = self.with_acceptors(self.view().contested(&targets, &repairs));
        let is_plain =
            self.decisions(&targets, (choices, Some(reviewer)), &mut Vec::new())?.is_empty() && repairs.is_empty();
        let (report, hunks) = if is_plain && !has_choices && !cancels {
            self.present.suppose(&self.history, &targets, &lifted, &mut Watch::Nothing);
            let report = self.view().supposed_report(&targets, lifted.is_empty());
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
    pub(crate) fn step_of(&self, revert: RunId, others: &[RunId]) -> Result<(Lv, Lvs), Error> {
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

    /// Whether a name is that of a revert, a settlement or an undo. Constant time.
    pub fn is_step(&self, name: RunId) -> bool {
        self.view().find_revert(name).is_ok()
    }

    /// The runs and steps whose standing can depend on a step, nearest first.
    pub fn beneath(&self, step: RunId) -> Vec<RunId> {
        let (history, mut seen) = (&self.history, rustc_hash::FxHashSet::default());
        let targets = self.view().find_revert(step).map(|step| history.targets_beneath(step)).unwrap_or_default();
        let names = targets.into_iter().map(|target| history.run(history.targets[target as usize].run).id);
        names.filter(|&name| seen.insert(name)).collect()
    }

    /// The steps that hold a step, or some or all of a run, oldest first. One that was undone does not, even if a later
    /// one has taken the same edits back again. A take-back also holds what it found.
    pub fn holders_of(&self, run: RunId) -> Vec<RunId> {
        let (history, Ok(run)) = (&self.history, self.history.find_run(run)) else { return Vec::new() };
        let writes = history.run(run).targets.iter().flat_map(|&target| self.view().holding(target));
        let steps = writes.map(|op| history.run_of(op.chain)).map(|it| (it.opening.signature.time_ms, it.id));
        std::collections::BTreeSet::from_iter(steps).into_iter().map(|(_, step)| step).collect()
    }

    /// The restores and take-backs that keep some of the edits beneath a step out, by having cancelled what brought those back.
    pub fn holders_from_above(&self, step: RunId) -> Vec<RunId> {
        let (history, view, mut holders) = (&self.history, self.view(), Vec::new());
        let beneath = view.find_revert(step).map(|step| history.targets_beneath(step)).unwrap_or_default();
        for target in beneath.into_iter().filter(|&it| history.step_named(it).is_none() && view.level(it) % 2 == 1) {
            let steps = std::collections::BTreeSet::from_iter(
                history.deciders_of(target).filter_map(|op| history.step_target(op)),
            );
            let keeps_out = |&op: &Op| {
                let lifts =
                    |&(it, level): &(Op, u32)| level % 2 == 0 && history.saw(it, op) && view.counts(history, it);
                history.run_of(op.chain).opening.role == Role::Revert
                    && history.level_among(target, |it| history.saw(op, it)) % 2 == 1
                    && !history.uses(target).levels.iter().any(lifts)
            };
            let cancelling = steps.into_iter().flat_map(|it| &history.uses(it).levels);
            let standing = cancelling.filter(|&&(op, level)| level % 2 == 1 && view.counts(history, op)).map(|it| it.0);
            holders.extend(standing.filter(keeps_out).map(|op| history.run_of(op.chain).id));
        }
        holders.sort_unstable();
        holders.dedup();
        holders
    }
}

pub(crate) fn previewer(author: &str, kind: AuthorKind) -> Signature {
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
    pub(crate) fn first_decision(&self, mut revert: RunIx) -> RunIx {
        while let Role::Undo(undone) = self.history.run(revert).opening.role
            && let Some(earlier) = self.history.find_run(undone).ok().filter(|&earlier| earlier < revert)
        {
            revert = earlier;
        }
        revert
    }

    /// The writes of odd levels that count, and that no even one has passed.
    pub(crate) fn holding(self, target: u32) -> impl Iterator<Item = Op> {
        let writes = self.history.uses(target).levels.iter().filter(move |&&(op, _)| self.counts(self.history, op));
        let lifted = writes.clone().map(|&(_, level)| level).filter(|level| level % 2 == 0).max().unwrap_or(0);
        writes.filter(move |&&(_, level)| level > lifted).map(|&(op, _)| op)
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
            takes_back: !info.takes_back,
            redundant: info.redundant && run != first,
            reverted: self.standing(history.opening(first)) == Standing::InEffect,
            undone_by: if run == first { undo.map(|op| history.run_of(op.chain).id) } else { info.undone_by },
            settlement,
            ..info
        })
    }

    fn levels_info(&self, revert: RunId) -> Option<RevertInfo> {
        let (run, history) = (self.find_revert(revert).ok()?, &self.history);
        let (levels, opening) = (self.levels_decided(run), history.opening(run));
        // An undo that only cancels is about the edits of what it undoes.
        let about = if levels.is_empty() { self.first_decision(run) } else { run };
        let (selected, named) = (self.selected_levels(run), self.selected_levels(about));
        let targets = || named.iter().map(|&(target, _)| &history.targets[target as usize]);
        let name = |target: u32| history.run(history.targets[target as usize].run).id;
        let lifted = |&(target, level): &Level| {
            self.level_writer(target).filter(|_| self.level(target) > level && self.level(target) % 2 != level % 2)
        };
        let by_level = levels.first().and_then(lifted).filter(|_| levels.iter().all(|it| lifted(it).is_some()));
        let cancelled_by = history.step_target(opening).filter(|&own| self.level(own) % 2 == 1);
        let turned = selected.iter().filter(|&&(target, level)| level % 2 == 1 && self.level(target) % 2 == 1);
        let is_left_to_it = |&(target, _): &Level| {
            self.holding(target).all(|op| op.seq > 0) && self.holding(target).any(|op| op.chain == opening.chain)
        };
        let found = history.levels_found(run).into_iter().filter(|it| history.step_named(it.0).is_none());
        let held = turned.copied().chain(found.filter(is_left_to_it)).filter(|_| cancelled_by.is_none());
        let holds = Vec::from_iter(held.map(|(target, _)| name(target)));
        let own = history.lv(opening);
        let done_before = |&(target, level): &Level| {
            let had_seen = |op: Op| history.lv(op) < own && history.graph.reaches(&[own], history.lv(op));
            let before = history.level_among(target, had_seen);
            let Target { run, edits, .. } = &history.targets[target as usize];
            let was_restored =
                || self.restored_wholes(*run, had_seen).any(|it| history.level_among(it, had_seen) % 2 == 1);
            before >= level || before % 2 == level % 2 || (level % 2 == 1 && edits.is_empty() && was_restored())
        };
        let done = if about == run { levels.clone() } else { history.levels_turned(run) };
        let meant = Some(self.levels_decided(about)).filter(|it| !it.is_empty());
        let meant = meant.unwrap_or_else(|| history.levels_found(about));
        let undone_by = by_level.or_else(|| self.level_writer(cancelled_by?));
        let is_redo_that_found = about != run && !history.levels_found(run).is_empty();
        let opening = &history.run(run).opening;
        Some(RevertInfo {
            revert,
            change: history.id(own),
            signature: opening.signature.clone(),
            undoes: if let Role::Undo(undone) = opening.role { Some(undone) } else { None },
            runs: named.iter().map(|&(target, _)| name(target)).collect(),
            whole: targets().all(|target| target.edits.is_empty()),
            takes_back: levels.iter().any(|&(_, level)| level % 2 == 1) || !holds.is_empty() || is_redo_that_found,
            redundant: done.iter().all(done_before),
            reverted: !holds.is_empty() || meant.iter().all(|&(target, _)| self.stands_reverted(target)),
            lifts: self.steps_lifted(run).map(|step| history.run(step).id).collect(),
            found: history.levels_found(run).into_iter().map(|(target, _)| name(target)).collect(),
            holds,
            undone_by: undone_by.map(|op| history.run_of(op.chain).id),
            settlement: None,
        })
    }

    pub(crate) fn find_revert(&self, revert: RunId) -> Result<RunIx, Error> {
        let run = self.history.find_run(revert)?;
        let is_revert = matches!(self.history.run(run).opening.role, Role::Revert | Role::Undo(_) | Role::Settle);
        if is_revert { Ok(run) } else { Err(Error::UnknownRun(revert)) }
    }

    /// The levels that a revert or an undo wrote on what was first selected, leaving out twins and lifted withdrawals.
    pub(crate) fn levels_decided(&self, revert: RunIx) -> Vec<Level> {
        let written = |run: RunIx| {
            let mut levels = self.history.levels_turned(run);
            levels.retain(|&(target, _)| !self.history.targets[target as usize].own);
            levels
        };
        let (first, mut levels) = (self.first_decision(revert), written(revert));
        if first == revert {
            return levels;
        }
        if self.history.run(first).opening.role == Role::Settle {
            levels.truncate(1);
            return levels;
        }
        // An undo may also cancel what it undoes, or other copies of that.
        let own = rustc_hash::FxHashSet::from_iter(self.history.levels_turned(first).into_iter().map(|it| it.0));
        levels.retain(|(target, _)| own.contains(target));
        levels
    }

    /// The step that a target is, where a take-back or one of its undos names it.
    fn lift_of(&self, revert: RunIx, target: u32) -> Option<RunIx> {
        self.history.step_named(target).filter(|&step| step != self.first_decision(revert))
    }

    /// The steps among those.
    pub(crate) fn steps_lifted(self, revert: RunIx) -> impl Iterator<Item = RunIx> {
        self.levels_decided(revert).into_iter().filter_map(move |(target, _)| self.lift_of(revert, target))
    }

    /// The rest.
    pub(crate) fn selected_levels(&self, revert: RunIx) -> Vec<Level> {
        let mut levels = self.levels_decided(revert);
        levels.retain(|&(target, _)| self.lift_of(revert, target).is_none());
        levels
    }

    /// Those, and then the levels of their twins: all that an undo wrote along with them, and any that stand now.
    pub(crate) fn levels_with_twins(&self, revert: RunIx) -> Vec<(u32, u32)> {
        let selected = self.selected_levels(revert);
        let mut levels = self.history.levels_turned(revert);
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
            .filter(|&&(op, level)| level == self.level(target) && self.counts(self.history, op))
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

    /// Those that a reviewer sees as its edits, also if one changed nothing or was a Ctrl-Z. A span that lacks any is a part.
    pub(crate) fn steps_in(&self, target: &Target) -> SmallVec<[Ops; 1]> {
        let (history, mut edits) = (self.history, Vec::new());
        for Ops { chain, start, end } in history.target_ops(target) {
            history.chain(chain).each_stroke(start..end, |stroke, ops| {
                let counts = is_edit(history.chain(chain), stroke) && !history.is_aside(Op { chain, seq: ops.start });
                edits.extend(counts.then_some(Ops { chain, start: ops.start, end: ops.end }));
            });
        }
        Ops::normalize(edits)
    }

    /// The ends that a revert noted for its span, or the revert that a redo brings back.
    fn noted_span(&self, write: Op) -> SmallVec<[Op; 2]> {
        let (history, mut ends) = (self.history, SmallVec::new());
        let revert = history.opening(self.first_decision(history.chain(write.chain).run));
        for &effect in history.effects(revert).iter().filter(|_| write.seq == 0) {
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

    /// The levels of the reverts that name the very same edits in another way, or the same span.
    /// Passages are a part even when they are all, so they count only in a race. A later revert of a run that is still
    /// open holds more. The revert of an author leaves those that it found standing, and so does a redo.
    fn twins(&self, revert: RunIx, target: u32, level: u32) -> Vec<(u32, u32)> {
        let (history, own) = (&self.history, self.history.opening(revert));
        let named = &history.targets[target as usize];
        let is_later = |other| other != own && history.saw_request(other, own);
        let has_raced = |other| !history.saw_request(other, own) && !history.saw_request(own, other);
        let span = self.noted_span(own);
        let first = history.opening(self.first_decision(revert));
        let (mut twins, edits) = (Vec::new(), std::cell::LazyCell::new(|| self.edits_in(named)));
        for &other in history.run(named.run).targets.iter().filter(|&&other| other != target) {
            if level % 2 == 1 && self.level(other) % 2 == 1 {
                let others = &history.targets[other as usize];
                let same_edits = self.edits_in(others) == *edits;
                let alike = |op| same_edits || (!span.is_empty() && self.noted_span(op) == span);
                let is_open = others.edits.is_empty() && history.run(others.run).closed_ms.is_none();
                let writes = history.uses(other).levels.iter();
                let is_span = |op| !span.is_empty() || !self.noted_span(op).is_empty();
                let found_held = Effect::Op(Link::Judges, history.opening(others.run));
                let spares_earlier = |op| first != own && !self.is_in_line_of(revert, op);
                let is_left =
                    |op| !is_later(op) && (history.effects(first).contains(&found_held) || spares_earlier(op));
                let is_part = || same_edits && self.steps_in(others) != self.steps_in(named);
                let is_own_revert = |op| (is_open && is_later(op)) || is_left(op) || is_part();
                let counts = |op| has_raced(op) || (is_span(op) && !is_own_revert(op));
                let is_restore = |op: Op| history.is_restore(self.first_decision(history.chain(op.chain).run));
                let is_anew = |op| self.overtakes(op, revert, (target, level));
                let same = writes.filter(|&&(op, level)| {
                    level % 2 == 1 && alike(op) && counts(op) && is_restore(op) == is_restore(own) && !is_anew(op)
                });
                twins.extend(same.map(|&(_, level)| (other, level)).max());
            }
        }
        twins
    }
}
