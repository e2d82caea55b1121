//! Which of a keyed revert's copies leads, and when another gives way to it.
//!
//! The copies of a take-back differ, since each selects by what its peer holds.

use rustc_hash::FxHashSet;

use crate::change::Role;
use crate::local::{Effect, Link, Op, Operation, RunIx, Target};
use crate::revert::Planned;
use crate::{ChangeId, Choices, Document, Error, Key, RunId, Selection, Signature, Written};

/// The attributes of [`Document::note_try`] begin so.
const LONE: &str = "lone";
const APART: &str = "apart";
const SLOW: &str = "slow";

/// Whom the peer of a try had heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heard {
    /// No other machine, so this try was not saved.
    Nobody,
    /// Too few to rule out that an earlier try was saved.
    Some,
    Enough,
}

fn note_of(kind: &str, key: Key) -> String {
    format!("{kind}/{:x}", key.name.iter().fold(0_u128, |name, &byte| name << 8 | u128::from(byte)))
}

/// A copy that gives way.
struct Yielding {
    step: RunIx,
    leader: RunId,
    /// Its targets that are to stay taken back.
    kept: Vec<u32>,
}

/// The take-back of what is to stay of such a copy, with its choices about that.
pub struct Retake {
    selection: Selection,
    choices: Choices,
    by: Signature,
    key: Key,
}

impl Document {
    /// Comes before a keyed step on a peer that has not heard enough, or whose clock is behind the cluster's or ahead.
    pub fn note_try(&mut self, key: Key, heard: Heard, slow_ms: Option<i64>, by: &Signature) -> Result<Written, Error> {
        let kind = match heard {
            Heard::Nobody => Some(LONE),
            Heard::Some => Some(APART),
            Heard::Enough => None,
        };
        let slow = slow_ms.map(|ms| (note_of(SLOW, key), ms.to_string()));
        let notes = Vec::from_iter(kind.map(|kind| (note_of(kind, key), String::new())).into_iter().chain(slow));
        self.set_attributes(&Vec::from_iter(notes.iter().map(|(name, value)| (&name[..], &value[..]))), by, None)
    }

    /// What the peer that began a run has noted for the key of a step.
    fn noted(&self, kind: &str, step: RunId, run: RunId) -> Option<&str> {
        let origin = |run| self.signature(run).map(|begun| &begun.origin);
        let writes = self.writes_of(&note_of(kind, self.key_of(step)?));
        writes.into_iter().rfind(|it| origin(it.run) == origin(run)).map(|it| it.value)
    }

    fn heard_by(&self, step: RunId) -> Heard {
        match [LONE, APART].map(|kind| self.noted(kind, step, step)) {
            [Some(_), _] => Heard::Nobody,
            [_, Some(_)] => Heard::Some,
            _ => Heard::Enough,
        }
    }

    /// When a run began, by the cluster's time where the tries of a step's key have noted that.
    fn began_ms(&self, run: RunId, step: RunId) -> Option<u64> {
        let slow_ms = self.noted(SLOW, step, run).and_then(|ms| ms.parse().ok()).unwrap_or(0);
        self.signature(run).map(|begun| begun.time_ms.saturating_add_signed(slow_ms))
    }

    /// The copy to which others give way: the first that may have been saved. One that had heard enough rules out all
    /// before it. Of several such, one that knew of a reviewer's choice leads one that would outvote it.
    fn leading_copy(&self, run: RunId) -> Option<ChangeId> {
        let mut copies = self.copies_of(run);
        let best = copies.iter().map(|copy| self.heard_by(copy.run)).max()?;
        copies.retain(|copy| self.heard_by(copy.run) == best);
        if best == Heard::Enough && copies.len() > 1 {
            return copies.into_iter().max_by_key(|copy| self.choices_known_to(copy.run));
        }
        let nonce = |copy: &ChangeId| self.signature(copy.run).map(|begun| begun.nonce);
        copies.into_iter().min_by_key(|copy| (self.began_ms(copy.run, copy.run), nonce(copy)))
    }

    /// How many earlier choices a step had seen about the runs that it names. `None` if it is no step.
    fn choices_known_to(&self, step: RunId) -> Option<usize> {
        let (history, step) = (&self.history, self.view().find_revert(step).ok()?);
        let (own, runs) = (history.opening(step), history.targets_of(step).map(|it| history.targets[it as usize].run));
        let is_known = |choice: &&Op| choice.chain != own.chain && history.saw(own, **choice);
        Some(FxHashSet::from_iter(runs).into_iter().flat_map(|run| history.choices(run)).filter(is_known).count())
    }

    /// The copy whose receipt a retry gets: that one, unless it did nothing and another stands.
    pub fn copy_for_receipt(&self, run: RunId) -> Option<ChangeId> {
        let stands = |copy: &ChangeId| self.is_step(copy.run) && !self.is_retired(copy.run);
        let leading = self.leading_copy(run);
        leading.filter(|it| self.is_step(it.run)).or_else(|| self.copies_of(run).into_iter().rfind(stands)).or(leading)
    }

    /// The step that stands for this one in history. Copies are listed as the one that receipts name, unless that would
    /// hide something. A peer's cancellation of such a copy is listed as the step whose signature it bears.
    pub fn listed_as(&self, step: RunId) -> RunId {
        let other = || self.covering_copy(step).or_else(|| self.cause_of_cancelling(step));
        self.has_copies().then(other).flatten().unwrap_or(step)
    }

    /// The leading copy, if it says all that this one would. One that has given way says nothing.
    fn covering_copy(&self, step: RunId) -> Option<RunId> {
        (self.names_of(step).len() > 1).then_some(())?;
        let (history, leader) = (&self.history, self.copy_for_receipt(step)?.run);
        let (own, leading) = (self.revert_info(step)?, self.revert_info(leader)?);
        let [targets, led] =
            [step, leader].map(|it| history.find_run(it).into_iter().flat_map(|it| history.targets_of(it)));
        let is_chosen = |&target: &u32| history.step_named(target).is_none() || own.undoes.is_none();
        let is_covered = || {
            FxHashSet::from_iter(led).is_superset(&FxHashSet::from_iter(targets.filter(is_chosen)))
                && FxHashSet::from_iter(&leading.holds).is_superset(&FxHashSet::from_iter(&own.holds))
                && own.reverted == leading.reverted
                && own.redundant >= leading.redundant
        };
        (own.signature.author == leading.signature.author && (self.is_retired(step) || is_covered())).then_some(leader)
    }

    /// For a peer's cancellation of a copy: the step whose signature it bears, and that copy.
    fn cancellation(&self, step: RunId) -> Option<(RunIx, RunId)> {
        let (history, by) = (&self.history, self.signature(step).filter(|_| self.key_of(step).is_none())?);
        let own = self.view().find_revert(step).ok()?;
        // A cancellation builds on its cause, so that comes first on every replica.
        let alike = self.reverts_at(by.time_ms).filter(|&it| self.signature(it) == Some(by));
        let cause = alike.filter_map(|it| history.find_run(it).ok()).min().filter(|&first| first < own)?;
        let [(target, _)] = history.levels_turned(own)[..] else { return None };
        let cancelled = history.run(history.step_named(target)?).id;
        (self.names_of(cancelled).len() > 1).then_some((cause, cancelled))
    }

    /// Whether an operation's writer had seen the decision that another belongs to, in any of its copies.
    pub(crate) fn knew_of(&self, op: Op, decision: Op) -> bool {
        let history = &self.history;
        let cause = self.has_copies().then(|| self.cancellation(history.run_of(decision.chain).id)).flatten();
        history.saw_request(op, cause.map_or(decision, |(cause, _)| history.opening(cause)))
    }

    fn cause_of_cancelling(&self, step: RunId) -> Option<RunId> {
        let (history, (cause, cancelled)) = (&self.history, self.cancellation(step)?);
        let is_covered = |&copy: &RunId| !self.is_step(copy) || self.covering_copy(copy).is_some();
        let (copies, cause) = (self.names_of(cancelled), history.run(cause).id);
        let is_one = self.is_retired(cancelled) || copies.iter().all(is_covered);
        is_one.then(|| self.covering_copy(cause).unwrap_or(cause))
    }

    /// Cancels a copy that gives way, and gives what is to stay of it.
    ///
    /// | It gives way if | What stays |
    /// | --- | --- |
    /// | It would sway reviewers' choices, and was not saved or holds nothing by itself | Nothing |
    /// | It had not heard enough, and holds work that began after the leader | The earlier work that the leader lacks |
    pub fn retire_stranded_copy(&mut self) -> Option<(Written, Option<Retake>)> {
        let Yielding { step, leader, kept } = self.yielding_copy()?;
        let (by, retake) = (self.signature(leader)?.clone(), self.retake_of(step, &kept));
        let target = self.history.intern(Target::whole(step));
        let cancelling = Operation::raising(&[(target, self.history.next_level(target, true))]);
        Some((self.open(Role::Revert, &by, &[cancelling], None).ok()?, retake))
    }

    /// Writes that, as one more copy.
    pub fn retake(&mut self, Retake { selection, choices, by, key }: Retake) -> Option<Written> {
        // A choice may have become too large, or its passage accepted.
        let plan = |choices: &Choices| self.plan_revert(&selection, choices, &by).ok();
        let Planned::Revert(mut operations) = [choices, Choices::default()].iter().find_map(plan)? else { return None };
        // Ending the cancelled copy's choices would end its own, since those of copies count as one.
        let copies = Vec::from_iter(self.history.carriers(key).map(|change| self.history.graph.op(change).chain));
        let ends_own = |effect: &Effect| matches!(effect, Effect::Op(Link::Release, op) if copies.contains(&op.chain));
        operations.iter_mut().for_each(|operation| operation.effects.retain(|effect| !ends_own(effect)));
        self.open(Role::Revert, &by, &operations, Some(key)).ok()
    }

    /// Whether a step has given way.
    pub fn is_retired(&self, step: RunId) -> bool {
        let (history, view, copies) = (&self.history, self.view(), self.names_of(step));
        let target = view.find_revert(step).ok().and_then(|step| history.step_target(history.opening(step)));
        target.is_some_and(|target| view.holding(target).any(|op| view.retires(op, &copies)))
    }

    fn retake_of(&self, step: RunIx, targets: &[u32]) -> Option<Retake> {
        let (history, own) = (&self.history, self.history.opening(step));
        let targets = || targets.iter().map(|&target| &history.targets[target as usize]);
        let work = Some(Vec::from_iter(targets().map(|it| history.run(it.run).id))).filter(|it| !it.is_empty())?;
        let spares = targets().any(|it| !it.edits.is_empty());
        let named = Vec::from_iter(targets().flat_map(|it| self.choices_of(own, it.run)));
        let seen = self.base_of(&history.id(history.lv(own))).ok().filter(|_| !named.is_empty());
        let selection = if spares { Selection::Unaccepted(work) } else { Selection::Author(work) };
        let (by, key) = (history.run(step).opening.signature.clone(), self.key_of(history.run(step).id)?);
        Some(Retake { selection, choices: Choices { named, seen, ..Choices::default() }, by, key })
    }

    fn yielding_copy(&self) -> Option<Yielding> {
        let (history, view) = (&self.history, self.view());
        let counting =
            |name: RunId| view.find_revert(name).ok().filter(|&it| view.counts(history, history.opening(it)));
        let is_revert = |&step: &RunIx| history.run(step).opening.role == Role::Revert && !history.is_restore(step);
        history.copies.values().find_map(|carriers| {
            let any = history.run_of(history.graph.op(carriers[0].0).chain).id;
            let leader = Some(self.leading_copy(any)?.run).filter(|&it| !self.is_step(it) || counting(it).is_some())?;
            let others = self.names_of(any).into_iter().filter(|&it| it != leader);
            let yielding = |step| Some(Yielding { step, leader, kept: self.kept_in_yielding(step, leader)? });
            others.filter_map(counting).filter(is_revert).find_map(yielding)
        })
    }

    /// `None` if the step need not give way.
    fn kept_in_yielding(&self, step: RunIx, leader: RunId) -> Option<Vec<u32>> {
        let (history, view, own) = (&self.history, self.view(), self.history.opening(step));
        let (heard, target_of) = (self.heard_by(history.run(step).id), |it: u32| &history.targets[it as usize]);
        let sways = |target: u32| {
            let is_swayed = |&choice: &Op| choice.chain == own.chain || history.are_concurrent(choice, own);
            view.level(target) % 2 == 1 && history.choices(target_of(target).run).iter().any(is_swayed)
        };
        let is_spare = |target| history.level_among(target, |op| op.chain != own.chain) % 2 == view.level(target) % 2;
        let is_abandoned = heard == Heard::Nobody && self.heard_by(leader) > heard;
        if history.targets_of(step).any(sways) && (is_abandoned || history.targets_of(step).all(is_spare)) {
            return Some(Vec::new());
        }
        // Only what was taken back anew has seen its leader.
        if heard == Heard::Enough || history.saw(own, history.opening(history.find_run(leader).ok()?)) {
            return None;
        }
        let is_later = |it| self.began_ms(history.run(target_of(it).run).id, leader) > self.began_ms(leader, leader);
        let is_held = |&it: &u32| !target_of(it).own && view.holding(it).any(|op| op.chain == own.chain);
        let leaders = FxHashSet::from_iter(view.find_revert(leader).into_iter().flat_map(|it| history.targets_of(it)));
        let more = history.targets_of(step).filter(|it| !leaders.contains(it)).filter(is_held);
        let (later, earlier): (Vec<u32>, _) = more.partition(|&it| is_later(it));
        (!later.is_empty()).then_some(earlier)
    }
}
