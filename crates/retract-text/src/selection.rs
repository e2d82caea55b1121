//! Which edits a selection names.

use smallvec::SmallVec;

use crate::checkout::Standing;
use crate::history::Level;
use crate::local::{Effect, Link, Op, Ops, RunIx, Target};
use crate::sparing::Sparing;
use crate::{AuthorKind, Document, Error, RunId, Selection, Version};

impl Target {
    pub(crate) fn whole(run: RunIx) -> Self {
        Self { run, edits: SmallVec::new(), own: false }
    }
}

impl Document {
    pub(crate) fn select(&self, selection: &Selection) -> Result<Vec<Target>, Error> {
        match selection {
            Selection::Runs(runs) => {
                let runs = Vec::from_iter(runs.iter().copied().filter(|&it| !self.is_restore(it)));
                let mut named = self.find_edit_runs(&runs)?;
                if named.len() > 1 {
                    named.retain(|&run| !self.is_reverted(run));
                }
                Ok(named.iter().copied().map(Target::whole).chain(self.stand_ins(&named)).collect())
            }
            Selection::Author(work) => {
                let runs = Vec::from_iter(work.iter().copied().filter(|&it| !self.is_step(it)));
                Ok(self.find_edit_runs(&runs)?.into_iter().filter_map(|run| self.left_of(run)).collect())
            }
            Selection::Unaccepted(work) => {
                let all = self.select(&Selection::Author(work.clone()))?;
                Ok(all
                    .into_iter()
                    .filter_map(|target| self.unaccepted(target))
                    .chain(self.sparing(work).edits)
                    .collect())
            }
            Selection::Span { first, last } if first == last && self.is_restore(first.run) => Ok(Vec::new()),
            Selection::Span { first, last } => Ok(vec![self.select_span(first, last)?]),
            Selection::Passages { run, ids } => {
                let restores = self.restores_of(*run);
                let (run, mut edits) = (self.find_edit_run(*run)?, self.history.passage_edits(ids)?);
                if edits.is_empty() {
                    return Err(Error::BadSelection("no passage is selected"));
                }
                edits.retain(|ops| restores.iter().all(|restore| restore.chain != ops.chain));
                if edits.iter().any(|ops| self.history.chain(ops.chain).run != run) {
                    return Err(Error::BadSelection("that is not a passage of this run"));
                }
                Ok(self.history.by_run(edits.into_vec(), false))
            }
        }
    }

    fn find_edit_runs(&self, runs: &[RunId]) -> Result<Vec<RunIx>, Error> {
        let mut named = runs.iter().map(|&run| self.find_edit_run(run)).collect::<Result<Vec<_>, _>>()?;
        named.sort_by_key(|&run| self.history.run(run).id);
        named.dedup();
        Ok(named)
    }

    /// What a take-back writes besides the levels of [`Self::select`]: those of the steps that it cancels, and those of
    /// the runs and steps that it finds taken back. It holds these too, in case whoever took them back is taken back.
    pub(crate) fn cancelled_and_found(&mut self, selection: &Selection) -> [Vec<Level>; 2] {
        let work = match selection {
            Selection::Author(work) | Selection::Unaccepted(work) => {
                &[&work[..], &self.taken_back_in_silence(work)].concat()
            }
            _ => &Vec::from_iter(self.restores_in(selection).into_iter().flat_map(|it| self.with_standing_copies(it))),
        };
        let Sparing { standing, held: mut found, mut cancelled, .. } =
            if let Selection::Unaccepted(work) = selection { self.sparing(work) } else { Sparing::default() };
        for &name in std::collections::BTreeSet::from_iter(work) {
            let Ok(run) = self.history.find_run(name) else { continue };
            if self.is_reverted(run) {
                found.push(Target::whole(run));
            } else if self.is_step(name) {
                cancelled.extend((!standing.contains(&run)).then(|| Target::whole(run)));
            } else if self.is_taken_back(name) {
                found.extend(self.parts_to_hold(run, matches!(selection, Selection::Unaccepted(_))));
            }
        }
        let mut raised = |target: Target| {
            let target = self.history.intern(target);
            (target, self.history.next_level(target, true))
        };
        [cancelled, found].map(|targets| targets.into_iter().map(&mut raised).collect())
    }

    /// The names under which a take-back holds a run that it finds taken back in parts. They are not those of restores,
    /// whose undos lift nobody's revert.
    fn parts_to_hold(&self, run: RunIx, spares_accepted: bool) -> Vec<Target> {
        let sparing = |part: Target| if spares_accepted { self.unaccepted(part) } else { Some(part) };
        if self.held_parts(run).all(|part| self.is_named_by_restore(part)) {
            return Vec::from_iter(sparing(Target::whole(run)));
        }
        let apart = |part: &Target| match self.is_named_by_restore(part) {
            true => Some(Target { edits: self.view().steps_in(part), ..*part })
                .filter(|it| !it.edits.is_empty())
                .and_then(sparing),
            false => Some(part.clone()),
        };
        let mut parts = Vec::from_iter(self.held_parts(run).filter_map(apart));
        parts.sort_by_cached_key(|part| self.history.passage_id(&part.edits));
        parts.dedup();
        parts
    }

    pub(crate) fn is_named_by_restore(&self, target: &Target) -> bool {
        let history = &self.history;
        let mut writes = history.find_target(target).into_iter().flat_map(|it| &history.uses(it).levels);
        writes.any(|&(op, _)| history.is_restore(history.chain(op.chain).run))
    }

    /// Whether a step is cancelled, or reverts hold all of a run, so that taking back its author has nothing to turn there.
    pub fn is_taken_back(&self, run: RunId) -> bool {
        match self.view().find_revert(run) {
            Ok(step) => self.is_reverted(step),
            Err(_) => self.find_edit_run(run).is_ok_and(|run| self.left_of(run).is_none()),
        }
    }

    /// What there is still to take back of a run. Of one that stands reverted, that is what agents chose to keep.
    fn left_of(&self, run: RunIx) -> Option<Target> {
        let (history, whole) = (&self.history, Target::whole(run));
        let kept = self.kept_by_agents(&whole);
        if self.is_reverted(run) {
            let edits = Ops::normalize(kept.iter().flat_map(|(_, edits)| edits.iter().copied()));
            return (!edits.is_empty()).then_some(Target { edits, ..whole });
        }
        let held = Ops::normalize(self.held_parts(run).flat_map(|part| part.edits.iter().copied()));
        let is_held = |op: Op| {
            let next = held.get(held.partition_point(|ops| (ops.chain, ops.end) <= (op.chain, op.seq)));
            next.is_some_and(|ops| ops.covers(op.into())) || matches!(history.effects(op), [Effect::Close { .. }])
        };
        let all_held = |ops: &Ops| (ops.start.max(1)..ops.end).all(|seq| is_held(Op { chain: ops.chain, seq }));
        let has_ended = history.run(run).closed_ms.is_some();
        let is_done =
            has_ended && !held.is_empty() && kept.is_empty() && history.target_ops(&whole).iter().all(all_held);
        (!is_done).then_some(whole)
    }

    /// The targets in a run that stand taken back.
    pub(crate) fn held_parts(&self, run: RunIx) -> impl Iterator<Item = &Target> {
        let odd = self.history.run(run).targets.iter().filter(|&&target| self.present.level(target) % 2 == 1);
        odd.map(|&target| &self.history.targets[target as usize])
    }

    /// The standing `keep` choices that agents made about a target's edits, oldest first, each with the edits it spares.
    pub(crate) fn kept_by_agents(&self, target: &Target) -> Vec<(Op, &[Ops])> {
        let history = &self.history;
        let is_named = |ops: &Ops| target.edits.is_empty() || target.edits.iter().any(|own| own.overlap(*ops) > 0);
        let spared = |&op: &Op| {
            let is_agents = history.run_of(op.chain).opening.signature.kind == AuthorKind::Agent;
            let edits = history.effects(op).iter().find_map(|effect| match *effect {
                Effect::Target(Link::Spares, spared) => Some(&history.targets[spared as usize].edits[..]),
                _ => None,
            })?;
            (is_agents && self.present.standing(op) == Standing::InEffect && edits.iter().any(is_named))
                .then_some((op, edits))
        };
        let mut kept: Vec<_> = history.choices(target.run).iter().filter_map(spared).collect();
        kept.sort_by(|(a, _), (b, _)| history.by_age(a, b));
        kept
    }

    /// Whether a version that this replica holds includes a close of a run. Costs in proportion to the run.
    pub fn has_closed_in(&self, version: &Version, run: RunId) -> Result<bool, Error> {
        let (history, heads, mut closes) = (&self.history, self.history.find_version(version)?, Vec::new());
        for &chain in &history.run(history.find_run(run)?).chains {
            let held = history.chain(chain);
            held.each_effect(held.numbers::<true>(), |seq, effect| {
                closes.extend(matches!(effect, Effect::Close { .. }).then_some(Op { chain, seq }));
            });
        }
        Ok(closes.into_iter().any(|close| history.graph.reaches(&heads, history.lv(close))))
    }

    /// `Error::Missing` if a passage's name stands for edits that have not arrived.
    pub fn check_passages<'a>(&self, ids: impl IntoIterator<Item = &'a String>) -> Result<(), Error> {
        self.history.passage_edits(ids).map(|_| ())
    }
}
