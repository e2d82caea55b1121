//! What the take-back of an author, and its undo, do to that author's reverts, settlements and undos.
//!
//! A target is to stand as the highest level says that a decision wrote which is not [cancelled](crate::history::Tally).
//! Each step gets a lift of its own. That writes a level only where a target stands otherwise, so it may write none.

use std::cmp::Reverse;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::change::Role;
use crate::checkout::View;
use crate::history::{History, Tally};
use crate::local::{RunIx, Target};
use crate::{Document, RunId};

/// An undo of a revert, a settlement or an undo. It holds only for the document that it was found in, and its copies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lift {
    pub revert: RunId,
    /// The step is cancelled already, but take-backs that raced have left a target as it had it.
    pub is_repeat: bool,
    /// For a lift: the step's deciding toggle, or the step itself.
    pub(crate) after: Option<RunIx>,
    /// All the levels that a toggle writes. `None` for the undo of a decision.
    pub(crate) turns: Option<Vec<(Target, u32)>>,
}

impl Lift {
    fn plain(revert: RunId) -> Self {
        Self { revert, is_repeat: false, after: None, turns: None }
    }

    /// Whether it only notes that a step is cancelled, or is put back.
    pub fn is_inert(&self) -> bool {
        self.turns.as_ref().is_some_and(Vec::is_empty)
    }
}

impl Document {
    /// The lifts that cancel the reverts, settlements and undos for which `is_meant` holds, by time. They leave alone
    /// the runs of edits for which `is_exempt` holds.
    pub fn lifts(&self, is_meant: impl Fn(RunId) -> bool, is_exempt: impl Fn(RunId) -> bool) -> Vec<Lift> {
        let (history, view) = (&self.history, self.view());
        let steps = Vec::from_iter(self.reverts().filter_map(|step| history.find_run(step).ok()));
        let mut meant = FxHashMap::default();
        let tally = Tally::supposing(history, steps.iter().copied(), |step, (count, deciding)| {
            let revert = Some(history.run(step).id).filter(|&revert| is_meant(revert))?;
            (!history.works_against(step, &is_meant)).then_some(())?;
            let (is_repeat, after) = (count % 2 == 1, deciding.or(Some(step)));
            meant.insert(step, Lift { revert, is_repeat, after, turns: Some(Vec::new()) });
            Some(count | 1)
        });
        let (mut wishes, mut lifts, mut named) = (Wishes::new(history, tally), Vec::new(), Vec::new());
        for (step, lift) in steps.into_iter().filter_map(|step| Some((step, meant.remove(&step)?))) {
            let mut targets = view.targets_decided(step);
            targets.retain(|(target, level)| {
                let is_left = !history.is_settlement(target.run) && is_exempt(history.run(target.run).id);
                // A repeat is only for what still stands as the step left it.
                let has_gone = lift.is_repeat && level % 2 != view.level_of(target) % 2;
                !is_left && !has_gone && !wishes.of(target).passes_over(history, step, *level)
            });
            if !targets.is_empty() {
                named.extend(targets.into_iter().map(|target| (lifts.len(), target)));
                lifts.push(lift);
            }
        }
        view.share_out(&mut lifts, named, &mut wishes);
        lifts.retain(|lift| !(lift.is_repeat && lift.is_inert()));
        lifts
    }

    /// The undos of some steps, to be written together.
    pub fn undos(&self, steps: &[RunId]) -> Vec<Lift> {
        let (history, view) = (&self.history, self.view());
        let mut lifts = Vec::from_iter(steps.iter().copied().map(Lift::plain));
        let (mut counts, mut named) = (FxHashMap::<RunIx, u32>::default(), Vec::new());
        for (index, lift) in lifts.iter_mut().enumerate() {
            let Ok(run) = history.find_run(lift.revert) else { continue };
            let (step, next) = match history.toggle(run) {
                Some(toggle) => (toggle.step, toggle.count + 1),
                None if history.join(run).is_some() => {
                    let after = Tally::of(history, [run]).deciding(run).unwrap_or(run);
                    lift.after = Some(after);
                    (run, history.toggle(after).map_or(0, |it| it.count) | 1)
                }
                None => continue,
            };
            let count = counts.entry(step).or_default();
            (*count, lift.turns) = (next.max(*count), Some(Vec::new()));
            named.extend(view.targets_decided(step).into_iter().map(|target| (index, target)));
        }
        let targets = FxHashSet::from_iter(named.iter().map(|(_, (target, _))| target));
        let steps = targets.into_iter().flat_map(|target| history.steps_on(target));
        let tally = Tally::supposing(history, steps, |step, _| counts.get(&step).copied());
        view.share_out(&mut lifts, named, &mut Wishes::new(history, tally));
        lifts
    }

    /// The runs of a revert in which no undo that counts has gone past its level. For a toggle, any level does.
    pub fn runs_not_lifted(&self, revert: RunId) -> Vec<RunId> {
        let (history, Ok(run)) = (&self.history, self.history.find_run(revert)) else { return Vec::new() };
        let counts = |step: RunIx| history.toggle(step).is_none() && !Tally::of(history, [step]).is_cancelled(step);
        let not_lifted = |(target, own): (u32, u32)| {
            let target = &history.targets[target as usize];
            let mut undos = history.writes_on(target).filter(|&(_, level)| level > own && level % 2 == 0);
            (!undos.any(|(undo, _)| history.toggle(run).is_some() || counts(undo))).then(|| history.run(target.run).id)
        };
        self.view().levels_counted(run).into_iter().filter_map(not_lifted).collect()
    }

    /// What the undo of a decision writes for one of its levels: the next, or one above all if only toggles and cancelled
    /// steps have gone further.
    pub(crate) fn level_undoing(&self, target: u32, level: u32) -> u32 {
        let (history, next, now) = (&self.history, level.saturating_add(1), self.present.level(target));
        let is_highest = || {
            let target = &history.targets[target as usize];
            Wish::new(history, &Tally::of(history, history.steps_on(target)), target).level < next
        };
        if next < now && next % 2 != now % 2 && is_highest() { now.saturating_add(1) } else { next }
    }
}

impl View<'_> {
    /// The targets of a step's decision, each with the level that the step gave it.
    pub(crate) fn targets_decided(&self, step: RunIx) -> Vec<(Target, u32)> {
        let (history, decision) = (self.history, self.history.decision_of(step));
        let own = FxHashMap::from_iter(self.levels_counted(step));
        let given =
            |(target, _): (u32, u32)| (history.targets[target as usize].clone(), own.get(&target).map_or(0, |it| *it));
        // A settlement stands by being there, and the first level on it lifts it.
        let itself = history.is_settlement(decision).then(|| (Target::whole(decision), 0));
        self.levels_counted(decision).into_iter().map(given).chain(itself).collect()
    }

    /// With those of an outdated copy, since a [`Wish`] counts them too.
    fn levels_counted(&self, step: RunIx) -> Vec<(u32, u32)> {
        self.levels_joined(step).unwrap_or_else(|| self.all_levels_written(step))
    }

    fn level_of(&self, target: &Target) -> u32 {
        self.history.find_target(target).map_or(0, |target| self.level(target))
    }

    /// Has each target that stands against its wish turned by one of the toggles that name it, which are given by index.
    fn share_out(&self, lifts: &mut [Lift], named: Vec<(usize, (Target, u32))>, wishes: &mut Wishes) {
        let mut turners = FxHashMap::default();
        for (index, (target, level)) in &named {
            let rank = (!lifts[*index].is_repeat, *level, Reverse(*index));
            turners.entry(target).and_modify(|best| *best = rank.max(*best)).or_insert(rank);
        }
        for (index, (target, _)) in &named {
            let now = self.level_of(target);
            if turners[target].2.0 == *index && wishes.of(target).level % 2 != now % 2 {
                lifts[*index].turns.get_or_insert_default().push((target.clone(), now.saturating_add(1)));
            }
        }
    }
}

impl History {
    fn is_settlement(&self, run: RunIx) -> bool {
        self.run(run).opening.role == Role::Settle
    }

    /// Whether a toggle tends to cancel the oldest step beneath it that `is_meant`. It then does what the take-back is to
    /// do, and stays: were a lift to take its place, the undo of that lift would undo both.
    fn works_against(&self, toggle: RunIx, is_meant: impl Fn(RunId) -> bool) -> bool {
        let (mut cancels, mut verdict) = (false, false);
        for toggle in std::iter::successors(self.toggle(toggle), |it| self.toggle(it.step)) {
            cancels ^= toggle.count % 2 == 1;
            verdict = if is_meant(self.run(toggle.step).id) { cancels } else { verdict };
        }
        verdict
    }

    /// With those that joins count as.
    pub(crate) fn writes_on(&self, target: &Target) -> impl Iterator<Item = (RunIx, u32)> + use<'_> {
        let (index, joins) = (self.find_target(target), if target.own { &[] } else { self.joins_of(target.run) });
        let writes = index.into_iter().flat_map(|target| &self.uses(target).levels);
        let joined = joins.iter().filter_map(move |&join| Some((join, self.level_joined(join, index?)?)));
        writes.map(|&(op, level)| (self.chain(op.chain).run, level)).chain(joined)
    }

    /// The level that a target is to stand as, and the steps that count and say so.
    pub(crate) fn holders(&self, target: &Target) -> (u32, Vec<RunIx>) {
        let Wish { level, holders, .. } = Wish::new(self, &Tally::of(self, self.steps_on(target)), target);
        (level, holders)
    }

    /// Whether a target is to stand taken back only because of joins, and this is one of them.
    pub(crate) fn is_left_to(&self, join: RunIx, target: u32) -> bool {
        let (_, holders) = self.holders(&self.targets[target as usize]);
        holders.contains(&join) && holders.iter().all(|&step| self.join(step).is_some())
    }

    /// The steps that a [`Wish`] for a target depends on.
    fn steps_on(&self, target: &Target) -> impl Iterator<Item = RunIx> + use<'_> {
        self.writes_on(target).map(|(step, _)| step).chain([target.run])
    }

    pub(crate) fn author_of(&self, step: RunIx) -> &str {
        &self.run(step).opening.signature.author
    }
}

/// How a target is to stand.
struct Wish<'a> {
    level: u32,
    holders: Vec<RunIx>,
    /// The lifts of steps that are still cancelled, by the step's author and the level that they wrote.
    lifted: FxHashMap<(&'a str, u32), RunIx>,
}

impl<'a> Wish<'a> {
    fn new(history: &'a History, tally: &Tally, target: &Target) -> Self {
        let lifted = |(run, level): (RunIx, u32)| {
            let toggle = history.toggle(run).filter(|it| it.count % 2 == 1 && tally.is_cancelled(it.step))?;
            Some(((history.author_of(toggle.step), level), run))
        };
        let unwritten = u32::from(history.is_settlement(target.run) && tally.is_cancelled(target.run));
        let lifted = history.writes_on(target).filter_map(lifted).collect();
        let wish = Self { level: unwritten, holders: Vec::new(), lifted };
        let counts = |&(step, level): &(RunIx, u32)| {
            let is_cancelled = |step: RunIx| tally.is_cancelled(step);
            let yields = history.join(step).is_some() && history.has_choices_of(target, level, is_cancelled);
            history.toggle(step).is_none() && !is_cancelled(step) && !wish.passes_over(history, step, level) && !yields
        };
        let writes = Vec::from_iter(history.writes_on(target).filter(counts));
        let level = writes.iter().map(|&(_, level)| level).max().unwrap_or(unwritten);
        Self { level, holders: writes.into_iter().filter(|it| it.1 == level).map(|(step, _)| step).collect(), ..wish }
    }

    /// Whether a decision with no lift of its own goes with an equal one of its author, whose lift it had not seen.
    fn passes_over(&self, history: &History, step: RunIx, level: u32) -> bool {
        let change = |run: RunIx| history.lv(history.opening(run));
        history.toggle(step).is_none()
            && history.toggles_of(step).is_empty()
            && (self.lifted.get(&(history.author_of(step), level.saturating_add(1))))
                .is_some_and(|&lift| !history.graph.reaches(&[change(step)], change(lift)))
    }
}

/// Works out each target's wish once.
struct Wishes<'a> {
    history: &'a History,
    tally: Tally,
    known: FxHashMap<Target, Wish<'a>>,
}

impl<'a> Wishes<'a> {
    fn new(history: &'a History, tally: Tally) -> Self {
        Self { history, tally, known: FxHashMap::default() }
    }

    fn of(&mut self, target: &Target) -> &Wish<'a> {
        self.known.entry(target.clone()).or_insert_with(|| Wish::new(self.history, &self.tally, target))
    }
}
