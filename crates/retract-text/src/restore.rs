//! Restoring a version: one revert of all the edits and steps that came between it and a base. It writes no character.
//!
//! The revert writes the attribute `restore/RUN`, for the run in which it was asked for, or else `restore/`. Taking
//! back that run cancels it.

use crate::change::Role;
use crate::checkout::{OpSet, Standing, View};
use crate::history::graph::Lvs;
use crate::history::{Cuts, History, Level, cut_of};
use crate::local::{Effect, Link, Op, Operation, Ops, RunIx, Target};
use crate::review::without;
use crate::{Document, Error, Key, RunId, Selection, Signature, Version, Written};

const ATTRIBUTES: &str = "restore/";
/// The edit rules of the first release that had restores. A revert under earlier ones passed over those that it saw.
const RULES_WITH_RESTORES: u32 = 5;

/// Makes the text at `base` that of `version`.
#[derive(Clone, Debug)]
pub struct Restore {
    pub version: Version,
    pub base: Version,
    pub run: Option<RunId>,
    /// Runs whose edits stay as they are at `base`.
    pub leave: Vec<RunId>,
}

/// What a restore takes back.
#[derive(Clone)]
pub(crate) struct Interval {
    parents: Lvs,
    /// Where the work that came after it begins.
    pub ends: Cuts,
    pub edits: Vec<Ops>,
    steps: Vec<Ops>,
    /// It leaves some edits.
    is_partial: bool,
    /// What the version has taken back and the base has not, where that would hold edits that are to stay: a run that is
    /// left, or all of one that goes on after the base. The restore keeps these lifted.
    revived: Vec<u32>,
    /// The edits that those held in the version, and that it takes back in their place.
    revived_edits: Vec<Ops>,
}

impl History {
    pub(crate) fn is_restore(&self, step: RunIx) -> bool {
        let is_note = |effect: &Effect| match *effect {
            Effect::Attribute(index) => self.attributes[index as usize].0.starts_with(ATTRIBUTES),
            _ => false,
        };
        self.run(step).opening.role == Role::Revert && self.effects(self.opening(step)).last().is_some_and(is_note)
    }
}

impl View<'_> {
    /// Whether a restore has made a revert of a whole run true again. It names only the edits, so as to spare any that it
    /// has not seen, but while there are none that revert reads as standing, and has to stop the run as it did before.
    #[cold]
    pub(crate) fn is_stopped_by_restore(self, run: RunIx) -> bool {
        let history = self.history;
        let is_restores = |op: Op| history.is_restore(self.first_decision(history.chain(op.chain).run));
        let is_restored = |&target: &u32| self.level(target) % 2 == 1 && self.holding(target).any(is_restores);
        let was_reverted = |&whole: &u32| history.uses(whole).levels.iter().any(|&(op, _)| !is_restores(op));
        let whole = history.find_target(&Target::whole(run)).filter(was_reverted);
        whole.is_some_and(|whole| history.run(run).targets.iter().any(is_restored) && self.stands_reverted(whole))
    }

    /// The targets by which restores have named all the edits of a run that is closed, in the version that `has` the operations.
    pub(crate) fn restored_wholes(self, run: RunIx, has: impl Fn(Op) -> bool) -> impl Iterator<Item = u32> {
        let history = self.history;
        let is_restored = move |&(op, _): &(Op, u32)| history.is_restore(history.chain(op.chain).run);
        let restored =
            history.run(run).targets.iter().filter(move |&&it| history.uses(it).levels.iter().any(is_restored));
        restored.copied().filter(move |&target| {
            let (mut edits, mut is_closed) = (self.edits_in(&Target::whole(run)), false);
            edits.retain(|ops| has(Op { chain: ops.chain, seq: ops.start }));
            for Ops { chain, start, end } in history.target_ops(&Target::whole(run)) {
                history.chain(chain).each_effect(start..end, |seq, effect| {
                    is_closed |= matches!(effect, Effect::Close { .. }) && has(Op { chain, seq });
                });
            }
            is_closed && self.edits_in(&history.targets[target as usize]) == edits
        })
    }
}

impl Document {
    /// The revert is `written.id.run`, and as a version `written.id` has just the restored text, unless it
    /// [is adjusted](Self::is_adjusted).
    pub fn restore(&mut self, restore: &Restore, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| {
            let interval = document.interval(restore)?;
            let operations = match document.restoring_around_later_edits((restore, &interval), signature)? {
                Some(operations) => operations,
                None => document.restoring(restore, (&interval, &[]), signature)?,
            };
            document.open_on(Role::Revert, signature, &operations, key, interval.parents)
        })
    }

    fn restoring(
        &mut self,
        restore: &Restore,
        (interval, lifted): (&Interval, &[u32]),
        by: &Signature,
    ) -> Result<Vec<Operation<'static>>, Error> {
        let name = format!("{ATTRIBUTES}{}", restore.run.map(|run| run.to_string()).unwrap_or_default());
        let note = self.attribute_writes(&[(&name, &restore.version.to_string())]);
        let mut operations = self.taking_back(interval, lifted);
        operations[0].effects.extend(note.effects);
        if !interval.is_partial {
            self.reverse_vetoes((&restore.version, interval), by, &mut operations)?;
        }
        Ok(operations)
    }

    /// `None` if no revert that counts again would hold too much. What a reviewer chose in one may not carry over. So while
    /// there are no edits to spare yet, it is also `None` unless the text is the version's.
    fn restoring_around_later_edits(
        &mut self,
        (restore, interval): (&Restore, &Interval),
        by: &Signature,
    ) -> Result<Option<Vec<Operation<'static>>>, Error> {
        if interval.revived.is_empty() {
            return Ok(None);
        }
        let (text, held) = self.at(&restore.version, |view| {
            let parts = interval.revived_edits.iter().flat_map(|&ops| view.standings_of(ops));
            (view.text(), Vec::from_iter(parts.filter(|it| it.0 != Standing::InEffect).map(|it| it.1)))
        })?;
        let edits = Ops::normalize(interval.edits.iter().copied().chain(held)).into_vec();
        let mut operations =
            self.restoring(restore, (&Interval { edits, ..interval.clone() }, &interval.revived), by)?;
        if interval.is_partial || self.text_after(&operations, interval, by)? == text {
            return Ok(Some(operations));
        }
        let history = &self.history;
        let has_gone_on = |end: &Op| {
            let (chain, is_of_run) = (history.chain(end.chain), |ops: &Ops| history.chain(ops.chain).run);
            let later = Ops { chain: end.chain, start: end.seq, end: chain.next_seq };
            interval.revived_edits.iter().any(|ops| is_of_run(ops) == chain.run)
                && !self.view().edits_in(&Target { edits: [later].into(), ..Target::whole(chain.run) }).is_empty()
        };
        operations.push(Operation::with([Effect::Number(Link::Adjusted, 0)]));
        Ok(interval.ends.iter().any(has_gone_on).then_some(operations))
    }

    /// Tries a restore on a copy.
    fn text_after(&self, operations: &[Operation], interval: &Interval, by: &Signature) -> Result<String, Error> {
        let mut trial = self.clone();
        let written = trial.open_on(Role::Revert, by, operations, None, interval.parents.clone())?;
        trial.text_at(&written.id.into())
    }

    pub fn is_restore(&self, step: RunId) -> bool {
        self.history.find_run(step).is_ok_and(|step| self.history.is_restore(step))
    }

    /// The restores that a selection names, by their own names or those of their runs.
    pub(crate) fn restores_in(&self, selection: &Selection) -> Vec<RunId> {
        let of_run = |&run: &RunId| {
            let asked_in = self.writes_of(&format!("{ATTRIBUTES}{run}")).into_iter().map(|write| write.run);
            asked_in.chain([run]).filter(|&step| self.is_restore(step))
        };
        match selection {
            Selection::Runs(runs) => runs.iter().flat_map(of_run).collect(),
            Selection::Span { first, last } if first == last && self.is_restore(first.run) => vec![first.run],
            Selection::Span { first, last } => {
                let is_inside = |&step: &RunId| {
                    let Some((run, own)) = self.run(first.run).zip(self.version_of(step)) else { return false };
                    (run.first == Some(*first) || self.includes(&own, &(*first).into()) == Ok(true))
                        && (run.last == Some(*last) || self.includes(&(*last).into(), &own) == Ok(true))
                };
                of_run(&first.run).filter(is_inside).collect()
            }
            Selection::Passages { run, ids } => {
                let named = self.history.passage_edits(ids).unwrap_or_default();
                of_run(run).filter(|&step| named.iter().any(|ops| self.history.chain(ops.chain).name == step)).collect()
            }
            Selection::Author(_) | Selection::Unaccepted(_) => Vec::new(),
        }
    }

    /// A step, and if it is a restore, its other copies that count. Whoever ends one means all.
    pub(crate) fn with_standing_copies(&self, step: RunId) -> impl Iterator<Item = RunId> {
        let stands = move |&copy: &RunId| copy != step && self.is_restore(copy) && !self.is_taken_back(copy);
        [step].into_iter().chain(self.names_of(step).into_iter().filter(stands))
    }

    /// The first operation of each restore that was asked for in a run. Passages and acceptances name a restore by that.
    pub(crate) fn restores_of(&self, run: RunId) -> Vec<Op> {
        let steps = self.restores_in(&Selection::Runs(vec![run])).into_iter();
        steps.filter_map(|step| Some(self.history.opening(self.history.find_run(step).ok()?))).collect()
    }

    /// The run in which a restore was asked for.
    pub(crate) fn run_of_restore(&self, step: RunId) -> Option<RunId> {
        let history = &self.history;
        let &Effect::Attribute(note) = history.effects(history.opening(history.find_run(step).ok()?)).last()? else {
            return None;
        };
        history.attributes[note as usize].0.strip_prefix(ATTRIBUTES)?.parse().ok()
    }

    /// A restore that counts, and that only its author's undos have ever cancelled. With it comes the revert that holds its whole run.
    pub(crate) fn late_restore(&self) -> Option<(RunId, RunId)> {
        let history = &self.history;
        self.attributes(ATTRIBUTES).find_map(|(name, _)| {
            let run = history.find_run(name[ATTRIBUTES.len()..].parse().ok()?).ok()?;
            let holders = self.view().holding(history.find_target(&Target::whole(run))?);
            let revert = holders.map(|op| history.run_of(op.chain).id).find(|&it| !self.is_restore(it))?;
            let mut asked = self.writes_of(name).into_iter().map(|write| write.run);
            let is_blind = history.run(history.find_run(revert).ok()?).opening.rules < RULES_WITH_RESTORES;
            let is_toggle_of = |step: RunId, other: RunId| {
                let [own, by] = [step, other].map(|it| self.signature(it));
                self.undone_by_undo(other).is_some()
                    && by.map(|it| &it.author) == own.map(|it| &it.author)
                    && by != self.signature(revert)
            };
            let is_late = |&step: &RunId| {
                (is_blind || !self.has_seen(revert, step))
                    && !self.is_taken_back(step)
                    && self.reverts_of(step).into_iter().all(|other| is_toggle_of(step, other))
            };
            Some((asked.find(|step| self.is_restore(*step) && is_late(step))?, revert))
        })
    }

    /// The runs and steps that a restore takes back, wholly or in part.
    pub fn work_under(&self, restore: &Restore) -> Result<Vec<RunId>, Error> {
        let Interval { edits, steps, .. } = self.interval(restore)?;
        let targets = self.history.by_run([edits, steps].concat(), false);
        Ok(targets.into_iter().map(|target| self.history.run(target.run).id).collect())
    }

    /// Someone who has written on, since a restore's base, from words of their own that it takes back.
    pub fn writer_cut_short_by(&self, restore: &Restore) -> Result<Option<&str>, Error> {
        let (history, Interval { ends, edits, revived_edits, .. }) = (&self.history, self.interval(restore)?);
        let taken = OpSet::new(history, [edits, revived_edits].concat());
        let author = |op: Op| &history.run_of(op.chain).opening.signature.author[..];
        let goes_on = |&op: &Op| {
            let site = Some(history.site(op)).filter(|slot| (slot.chain as usize) < history.chains.len());
            self.present.standing(op) == Standing::InEffect
                && site
                    .map(|slot| history.writer(slot))
                    .is_some_and(|earlier| author(earlier) == author(op) && taken.holds(earlier))
        };
        let later =
            ends.iter().flat_map(|&end| (end.seq..history.chain(end.chain).next_seq).map(move |seq| Op { seq, ..end }));
        Ok(later.filter(|&op| history.chain(op.chain).edits_text && !history.is_aside(op)).find(goes_on).map(author))
    }

    pub(crate) fn interval(&self, Restore { version, base, leave, .. }: &Restore) -> Result<Interval, Error> {
        let (history, mut parents) = (&self.history, self.history.find_version(base)?);
        parents.extend(history.find_version(version)?);
        parents.sort_unstable();
        parents.dedup();
        let is_head = |&(index, &lv): &(usize, &_)| !history.graph.reaches(&parents[index + 1..], lv);
        let parents = Lvs::from_iter(parents.iter().enumerate().filter(is_head).map(|(_, &lv)| lv));
        let ends = history.cuts(&parents);
        let between = |cut: Op| {
            let end = cut_of(&ends, cut.chain).min(history.chain(cut.chain).next_seq);
            Ops { chain: cut.chain, start: cut.seq, end }
        };
        let starts = self.cuts_at(version)?;
        let all = starts.iter().copied().map(between).filter(|ops| !ops.is_empty());
        let (edits, mut steps): (Vec<Ops>, Vec<Ops>) = all.partition(|ops| history.chain(ops.chain).edits_text);
        steps.retain(|ops| self.is_step(history.chain(ops.chain).name));
        let without_ends = |ops: Ops| {
            let closes = matches!(history.effects(Op { chain: ops.chain, seq: ops.end - 1 }), [Effect::Close { .. }]);
            Ops { start: ops.start.max(1), end: ops.end - u32::from(closes), ..ops }
        };
        let all = Ops::normalize(edits.into_iter().map(without_ends)).into_vec();
        let edits = history.leaving(all.clone(), leave, &ends)?;
        let is_left = |target: &Target| leave.contains(&history.run(target.run).id);
        let is_revived = |&index: &u32| {
            let target = &history.targets[index as usize];
            let is_odd = |cuts| history.level_among(index, |op| op.seq < cut_of(cuts, op.chain)) % 2 == 1;
            !target.own
                && history.step_named(index).is_none()
                && (is_left(target) || (target.edits.is_empty() && !history.has_closed_within(target.run, &ends)))
                && is_odd(&starts)
                && !is_odd(&ends)
        };
        let revived =
            Vec::from_iter((0..history.targets.len() as u32).filter(|it| !steps.is_empty() && is_revived(it)));
        let taken = revived.iter().map(|&it| &history.targets[it as usize]).filter(|it| !is_left(it));
        let in_version = |ops: Ops| Ops { end: ops.end.min(cut_of(&starts, ops.chain)), ..ops };
        let revived_edits = Ops::normalize(taken.flat_map(|it| history.target_ops(it)).map(in_version)).into_vec();
        Ok(Interval { is_partial: edits != all, edits, parents, ends, steps, revived, revived_edits })
    }

    /// Like a take-back, it also holds what it finds taken back, since it cancels the steps that hold that. It names no
    /// whole run, since even a closed one may have edits that its base lacks. It names each run's opening too, which
    /// no span or passage does, so it shares no level with their reverts, and neither's undo lifts the other.
    fn taking_back(
        &mut self,
        Interval { edits, steps, is_partial, .. }: &Interval,
        lifted: &[u32],
    ) -> Vec<Operation<'static>> {
        let history = &self.history;
        let steps = history.by_run(steps.clone(), false).into_iter().map(|step| Target::whole(step.run));
        let openings = edits.iter().map(|ops| Ops::from(history.opening(history.chain(ops.chain).run)));
        let named = Ops::normalize(edits.iter().copied().chain(openings)).into_vec();
        let targets = Vec::from_iter(history.by_run(named, false).into_iter().chain(steps));
        let releases = Vec::from_iter(self.restating_older(edits).into_iter().map(|op| Effect::Op(Link::Release, op)));
        let (mut turned, mut found, mut found_in_part) = (Vec::<Level>::new(), Vec::new(), Vec::new());
        for target in targets {
            let opening = self.history.opening(target.run);
            found_in_part.extend(self.held_parts(target.run).next().map(|_| Effect::Op(Link::Judges, opening)));
            let target = self.history.intern(target);
            let levels = if self.present.level(target) % 2 == 1 { &mut found } else { &mut turned };
            levels.push((target, self.history.next_level(target, true)));
        }
        found.extend(lifted.iter().map(|&target| (target, self.history.next_level(target, false))));
        let (mut first, mut second) = (Operation::raising(&turned), Operation::raising(&found));
        first.effects.extend(found_in_part);
        second.effects.extend(releases);
        second.effects.extend(is_partial.then_some(Effect::Number(Link::Adjusted, 0)));
        [first].into_iter().chain(Some(second).filter(|it| !it.effects.is_empty())).collect()
    }

    /// Adds what a restore needs for older operations that its edits have vetoed. That is rare, so it is tried on a copy.
    fn reverse_vetoes(
        &mut self,
        (version, interval): (&Version, &Interval),
        by: &Signature,
        operations: &mut Vec<Operation<'static>>,
    ) -> Result<(), Error> {
        let ended = self.history.vetoed_by(&interval.edits);
        if ended.is_empty() {
            return Ok(());
        }
        let (text, repairs) = self.at(version, |view| (view.text(), view.in_place_of_all(ended)))?;
        for added in [Vec::new(), repairs] {
            let all = [&operations[..], &added].concat();
            if self.text_after(&all, interval, by)? == text {
                *operations = all;
                return Ok(());
            }
        }
        operations.push(Operation::with([Effect::Number(Link::Adjusted, 0)]));
        Ok(())
    }

    /// Those of some edits that restate an older one, as a paste does its cut. A revert would not end that.
    fn restating_older(&self, edits: &[Ops]) -> Vec<Op> {
        let (history, mut all) = (&self.history, Vec::new());
        for &Ops { chain, start, end } in edits {
            history.chain(chain).each_effect(start..end, |seq, effect| {
                if let Effect::Target(Link::Restates, target) = effect
                    && !without(&history.targets[target as usize].edits, edits).is_empty()
                {
                    all.push(Op { chain, seq });
                }
            });
        }
        all.sort_by(|a, b| history.by_age(a, b));
        all.dedup();
        all
    }
}
