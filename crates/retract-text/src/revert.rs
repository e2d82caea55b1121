//! Reverts and undos: each is one small change that raises the levels of some targets.

use smallvec::SmallVec;

use crate::change::Role;
use crate::history::cut_of;
use crate::local::{Effect, Lv, Op, Operation, Ops, RunIx, Target};
use crate::state::{Standing, Watch};
use crate::{ChangeId, Document, Error, Hunk, Key, Preview, RevertInfo, RunId, Selection, Signature, Written};

impl Document {
    /// The revert is `written.id.run`. Reverting what is already reverted names the same level, so it changes nothing.
    pub fn revert(&mut self, selection: &Selection, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| {
            let (targets, mut operation) = (document.select(selection)?, Operation::default());
            let lifted = document.lifted_by(selection, &targets);
            for target in targets {
                let target = document.history.intern(target);
                operation.effects.push(Effect::Level { target, level: document.level(target) | 1 });
            }
            let lift = |target| Effect::Level { target, level: document.level(target).next_multiple_of(2) };
            operation.effects.extend(lifted.into_iter().map(lift));
            document.open(Role::Revert, signature, &operation, key)
        })
    }

    /// Undoes a revert or an undo, by writing its levels plus one.
    pub fn undo(&mut self, revert: RunId, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
        self.once(key, |document| {
            let run = document.find_revert(revert)?;
            let mut levels = document.selected_levels(run);
            let twins: Vec<_> = levels.iter().flat_map(|&(target, level)| document.twins(run, target, level)).collect();
            levels.extend(twins);
            let is_lifted = |(target, _): &(u32, u32)| document.history.targets[*target as usize].own;
            levels.extend(document.levels_written(run).into_iter().filter(is_lifted));
            let effects =
                levels.into_iter().map(|(target, level)| Effect::Level { target, level: level.saturating_add(1) });
            document.open(Role::Undo(revert), signature, &Operation::with(effects), key)
        })
    }

    /// What a revert would do now.
    pub fn preview(&mut self, selection: &Selection) -> Result<Preview, Error> {
        let targets = self.select(selection)?;
        let lifted = self.lifted_by(selection, &targets).into_iter().filter(|&target| self.level(target) % 2 == 1);
        let lifted: Vec<Target> = lifted.map(|target| self.history.targets[target as usize].clone()).collect();
        self.suppose(&targets, &lifted, &mut Watch::Nothing);
        let kept = self.kept(targets.iter().map(|target| (target, true)));
        Ok(Preview { hunks: self.hunks_undone_by(|document, watch| document.suppose(&lifted, &targets, watch)), kept })
    }

    /// What a revert or an undo removed and restored when it was made. Costs in proportion to the changes since.
    pub fn effect(&mut self, revert: RunId) -> Result<Vec<Hunk>, Error> {
        let change = self.history.lv(self.history.opening(self.find_revert(revert)?));
        let (after, before) = (self.history.cuts(&[change]), self.history.cuts(&self.history.graph.parents(change)));
        self.look_at(after, &mut Watch::Nothing);
        let hunks = self.hunks_undone_by(|document, watch| _ = document.look_at(before, watch));
        self.look_at_present();
        Ok(hunks)
    }

    /// Reverts and undos, by time and then name.
    pub fn reverts(&self) -> impl DoubleEndedIterator<Item = RunId> {
        self.history.revert_runs.iter().map(|&(_, revert)| revert)
    }

    pub fn revert_info(&self, revert: RunId) -> Option<RevertInfo> {
        let (run, history) = (self.find_revert(revert).ok()?, &self.history);
        let levels = self.selected_levels(run);
        let targets = || levels.iter().map(|&(target, _)| &history.targets[target as usize]);
        let lifted =
            |&(target, level): &(u32, u32)| self.level_writer(target).filter(|_| self.level(target) % 2 != level % 2);
        let undone_by = levels.iter().find_map(lifted).map(|op| history.run_of(op.chain).id);
        let opening = &history.run(run).opening;
        Some(RevertInfo {
            revert,
            change: history.id(history.lv(history.opening(run))),
            signature: opening.signature.clone(),
            undoes: if let Role::Undo(undone) = opening.role { Some(undone) } else { None },
            runs: targets().map(|target| history.run(target.run).id).collect(),
            whole: targets().all(|target| target.edits.is_empty()),
            reverted: levels.iter().all(|&(target, _)| self.stands_reverted(target)),
            undone_by,
        })
    }

    pub(crate) fn find_revert(&self, revert: RunId) -> Result<RunIx, Error> {
        let run = self.history.find_run(revert)?;
        let is_revert = matches!(self.history.run(run).opening.role, Role::Revert | Role::Undo(_));
        if is_revert { Ok(run) } else { Err(Error::UnknownRun(revert)) }
    }

    fn levels_written(&self, revert: RunIx) -> Vec<(u32, u32)> {
        let mut levels = Vec::new();
        self.history.chain(self.history.opening(revert).chain).each_effect(0..1, |_, effect| {
            if let Effect::Level { target, level } = effect {
                levels.push((target, level));
            }
        });
        levels
    }

    /// The levels that a revert or an undo wrote on what was first selected, leaving out twins and lifted withdrawals.
    pub(crate) fn selected_levels(&self, revert: RunIx) -> Vec<(u32, u32)> {
        let written = |run: RunIx| {
            let mut levels = self.levels_written(run);
            levels.retain(|&(target, _)| !self.history.targets[target as usize].own);
            levels
        };
        let mut first = revert;
        while let Role::Undo(undone) = self.history.run(first).opening.role
            && let Some(earlier) = self.history.find_run(undone).ok().filter(|&earlier| earlier < first)
        {
            first = earlier;
        }
        let mut levels = written(revert);
        levels.truncate(written(first).len());
        levels
    }

    /// The earliest of the changes that wrote a target's present level.
    pub(crate) fn level_writer(&self, target: u32) -> Option<Op> {
        let levels = self.levels.get(target as usize)?;
        let writers = levels.writes.iter().filter(|(_, level)| *level == levels.level).map(|(op, _)| *op);
        writers.min_by_key(|&op| (self.history.clock(op), self.history.run_of(op.chain).id))
    }

    /// Whether a target is odd, or reverts of other targets hold all its edits.
    fn stands_reverted(&self, target: u32) -> bool {
        let held = |ops: &Ops| self.standings_of(*ops).all(|(standing, _)| standing != Standing::InEffect);
        let named = &self.history.targets[target as usize];
        let others = self.runs[named.run as usize].targets.iter().any(|&other| self.level(other) % 2 == 1);
        self.level(target) % 2 == 1 || (others && self.edits_in(named).iter().all(held))
    }

    /// Some operations, cut wherever their standing changes.
    pub(crate) fn standings_of(&self, mut ops: Ops) -> impl Iterator<Item = (Standing, Ops)> {
        std::iter::from_fn(move || {
            let (standing, same) = (!ops.is_empty()).then(|| self.history.chain(ops.chain).standings.at(ops.start))?;
            let part = Ops { end: same.end.min(ops.end), ..ops };
            ops.start = part.end;
            Some((standing, part))
        })
    }

    /// A target's operations that wrote or deleted something.
    fn edits_in(&self, target: &Target) -> SmallVec<[Ops; 1]> {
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

    /// The levels of reverts concurrent with `revert` that name the very same edits in another way.
    fn twins(&self, revert: RunIx, target: u32, level: u32) -> Vec<(u32, u32)> {
        let history = &self.history;
        let (named, own) = (&history.targets[target as usize], history.lv(history.opening(revert)));
        let concurrent = |other| !history.graph.reaches(&[own.max(other)], own.min(other));
        let (mut twins, edits) = (Vec::new(), std::cell::LazyCell::new(|| self.edits_in(named)));
        for &other in self.runs[named.run as usize].targets.iter().filter(|&&other| other != target) {
            if level % 2 == 1 && self.level(other) % 2 == 1 && self.edits_in(&history.targets[other as usize]) == *edits
            {
                let writes = self.levels[other as usize].writes.iter();
                let racing = writes.filter(|&&(op, level)| level % 2 == 1 && concurrent(history.lv(op)));
                twins.extend(racing.map(|&(_, level)| (other, level)).max());
            }
        }
        twins
    }

    fn select(&self, selection: &Selection) -> Result<Vec<Target>, Error> {
        match selection {
            Selection::Runs(runs) => {
                let mut named = runs.iter().map(|&run| self.find_edit_run(run)).collect::<Result<Vec<_>, _>>()?;
                named.sort_by_key(|&run| self.history.run(run).id);
                named.dedup();
                if named.len() > 1 {
                    named.retain(|&run| !self.is_reverted(run));
                }
                Ok(named.into_iter().map(|run| Target { run, edits: SmallVec::new(), own: false }).collect())
            }
            Selection::Span { first, last } => Ok(vec![self.with_restatement(self.edits_between(first, last)?)]),
            Selection::Passages { run, ids } => Ok(vec![self.passages_target(self.find_edit_run(*run)?, ids)?]),
        }
    }

    /// A span, and the edit after it if that only says again what the span's last edits added up to.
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
    fn lifted_by(&self, selection: &Selection, targets: &[Target]) -> Vec<u32> {
        let spans = targets.iter().filter(|_| matches!(selection, Selection::Span { .. }));
        let lifted = |span: &Target| {
            // A repeated revert names the levels of the first. Otherwise its undo must find what it left alone unchanged.
            let repeats = self.history.find_target(span).is_some_and(|target| self.level(target) % 2 == 1);
            self.withdrawn_by(span).into_iter().filter(move |&target| (self.level(target) % 2 == 1) != repeats)
        };
        spans.flat_map(lifted).collect()
    }

    /// The edits from before `span` that its keystrokes took back, as retyping does. Taking back the span has to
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
        let all = self.run(first.run).is_some_and(|info| (info.first, info.last) == (Some(*first), Some(*last)));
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
            let real = self.edits_in(&Target { run, edits: [ops].into(), own: false });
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
