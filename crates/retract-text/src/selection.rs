//! Which edits a selection names.

use smallvec::SmallVec;

use crate::checkout::Standing;
use crate::history::{Level, cut_of};
use crate::local::{Effect, Link, Lv, Op, Ops, RunIx, Target};
use crate::sparing::Sparing;
use crate::{AuthorKind, ChangeId, Document, Error, RunId, Selection, Version};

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
            Selection::Span { first, last } => {
                Ok(vec![self.known_as(self.with_restatement(self.edits_between(first, last)?))])
            }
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
                let mut parts = Vec::from_iter(self.held_parts(run).cloned());
                parts.sort_by_cached_key(|part| self.history.passage_id(&part.edits));
                found.extend(parts);
            }
        }
        let mut raised = |target: Target| {
            let target = self.history.intern(target);
            (target, self.history.next_level(target, true))
        };
        [cancelled, found].map(|targets| targets.into_iter().map(&mut raised).collect())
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

    /// Two names for the same edits are one revert, so a span goes by the name under which it stands taken back. It never
    /// raises a whole run's level, which would also hold an edit that raced the run's close.
    fn known_as(&self, target: Target) -> Target {
        let (view, run) = (self.view(), self.history.run(target.run));
        let is_odd = |&target: &u32| view.level(target) % 2 == 1;
        if self.history.find_target(&target).is_some_and(|it| is_odd(&it)) || !self.withdrawn_by(&target).is_empty() {
            return target;
        }
        let mut standing =
            run.targets.iter().copied().filter(is_odd).map(|it| self.history.targets[it as usize].clone());
        let edits = std::cell::LazyCell::new(|| view.steps_in(&target));
        let same = standing.find(|other| !edits.is_empty() && view.steps_in(other) == *edits);
        same.unwrap_or(target)
    }

    /// Names a span by its ends, since what lies between them can depend on the order in which a replica got its edits.
    /// Concurrent reverts of it are then still known for one.
    pub(crate) fn ends_of(&self, selection: &Selection) -> Option<[Op; 2]> {
        let Selection::Span { first, last } = selection else { return None };
        let [first, last] = [first.min(last), first.max(last)].map(|end| self.history.find_change(end).ok());
        Some([first?.0, last?.0])
    }

    /// A span, and in format 1 the edit after it if that only says again what the span's last edits added up to.
    fn with_restatement(&self, mut span: Target) -> Target {
        let Some(&Ops { chain, start, end }) = span.edits.last() else { return span };
        let (held, mut restates) = (self.history.chain(chain), false);
        held.each_effect(end..end + 1, |seq, effect| {
            if let Effect::Level { target, .. } = effect {
                let inside = |ops: &Ops| ops.chain == chain && ops.start >= start;
                let operation = held.operation(chain, seq);
                let only_deletes = operation.continues && operation.text.is_empty() && operation.effects.len() > 1;
                restates |= only_deletes && self.history.targets[target as usize].edits.iter().all(inside);
            }
        });
        span.edits.last_mut().into_iter().for_each(|ops| ops.end += u32::from(restates));
        span
    }

    /// The withdrawals that a revert has to lift. Only a span can part them from the edit that made them.
    pub(crate) fn lifted_by(&self, selection: &Selection, targets: &[Target]) -> Vec<u32> {
        let spans = targets.iter().filter(|_| matches!(selection, Selection::Span { .. }));
        let lifted = |span: &Target| {
            // A repeated revert names the levels of the first. Otherwise its undo must find what it left alone unchanged.
            let repeats = self.history.find_target(span).is_some_and(|target| self.present.level(target) % 2 == 1);
            self.withdrawn_by(span).into_iter().filter(move |&target| (self.present.level(target) % 2 == 1) != repeats)
        };
        spans.flat_map(lifted).collect()
    }

    /// The edits from before `span` that its keystrokes took back, as retyping did in format 1. Taking back the span has to
    /// bring them back.
    pub(crate) fn withdrawn_by(&self, span: &Target) -> Vec<u32> {
        let inside = |ops: &Ops| span.edits.iter().any(|own| own.chain == ops.chain && own.start <= ops.start);
        let mut withdrawn = Vec::new();
        for ops in &span.edits {
            let chain = self.history.chain(ops.chain);
            chain.each_effect(ops.start..ops.end, |seq, effect| {
                if let Effect::Level { target, .. } = effect
                    && chain.operation(ops.chain, seq).continues
                    && !self.history.targets[target as usize].edits.iter().all(inside)
                    && !withdrawn.contains(&target)
                {
                    withdrawn.push(target);
                }
            });
        }
        withdrawn
    }

    /// Two changes of one run, and its edits between them. If the last did not see the first, as when both were sent
    /// with one base, there is no order but that in which edits reached this replica.
    fn edits_between(&self, first: &ChangeId, last: &ChangeId) -> Result<Target, Error> {
        let (history, by_ancestry) = (&self.history, self.span_target(first, last));
        let forked = |&run: &RunIx| first.run == last.run && history.run(run).chains.len() > 1;
        let Some(run) = self.find_edit_run(first.run).ok().filter(forked) else { return by_ancestry };
        let (from, to) = (history.find_change(first)?.1, history.find_change(last)?.1);
        let mut edits = match by_ancestry {
            Err(_) if !history.graph.reaches(&[from], to) => self.span_target(last, first)?.edits,
            span => span?.edits,
        };
        // No receipt for an edit names the opening, so a part of the run is never mistaken for all of it.
        let all = first.seq == 0 && self.run(first.run).is_some_and(|info| info.last == Some(*last));
        if !all && history.graph.reaches(&[to], from) {
            return Ok(Target { run, edits, own: false });
        }
        let arrived = if all { 0..=Lv::MAX } else { from.min(to)..=from.max(to) };
        for &chain in &history.run(run).chains {
            let mut seqs =
                history.chain(chain).numbers::<true>().filter(|&seq| arrived.contains(&history.lv(Op { chain, seq })));
            let Some(start) = seqs.next() else { continue };
            let ops = Ops { chain, start, end: seqs.next_back().unwrap_or(start) + 1 };
            // A concurrent close arrives anywhere, and must not make one span two targets.
            let real = self.view().edits_in(&Target { run, edits: [ops].into(), own: false });
            edits.extend(real.first().zip(real.last()).map(|(first, last)| Ops { end: last.end, ..*first }));
        }
        Ok(Target { run, edits: Ops::normalize(edits), own: false })
    }

    /// Two changes of one run, and those of its changes that come no earlier than the first and that either had seen.
    pub(crate) fn span_target(&self, first: &ChangeId, last: &ChangeId) -> Result<Target, Error> {
        let history = &self.history;
        if first.run != last.run {
            return Err(Error::BadSelection("the first and the last change are in different runs"));
        }
        let ((_, first_lv), (end, last_lv)) = (history.find_change(first)?, history.find_change(last)?);
        let run = self.find_edit_run(first.run)?;
        let start = history.graph.op(history.graph.change_of(first_lv).start).seq;
        if start > end.seq {
            return Err(Error::BadSelection("the first change comes after the last"));
        }
        let chains = &history.run(run).chains;
        let cuts = match chains[..] {
            [chain] => [Op { chain, seq: end.seq + 1 }][..].into(),
            _ => history.cuts(&[first_lv, last_lv][..1 + usize::from(first_lv != last_lv)]),
        };
        let part = |&chain: &u32| {
            let held = history.chain(chain);
            Ops { chain, start: start.max(held.first_seq), end: cut_of(&cuts, chain).min(held.next_seq) }
        };
        Ok(Target { run, edits: Ops::normalize(chains.iter().map(part)), own: false })
    }
}
