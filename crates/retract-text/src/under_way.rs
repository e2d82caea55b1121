//! Work that is under way at a restore's base. A restore that took it would cut it off in mid-sentence.

use std::collections::BTreeSet;

use retract_prose::is_line_end;

use crate::history::{Cuts, History, cut_of};
use crate::local::{Op, Ops, RunIx, Slot};
use crate::review::without;
use crate::{AuthorKind, Document, Error, Restore, RunId};

/// A run whose writer may go on from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnderWay {
    pub run: RunId,
    /// A person has typed in it key by key.
    pub is_typing: bool,
}

impl Document {
    /// The runs that a restore takes edits of and that are open at its base, each with those whose sentence it goes on with.
    pub fn under_way(&self, restore: &Restore) -> Result<Vec<UnderWay>, Error> {
        let (history, interval) = (&self.history, self.interval(restore)?);
        let edits_of = |run: RunIx| {
            let own = interval.edits.iter().filter(move |ops| history.chain(ops.chain).run == run);
            let ops = own.flat_map(|ops| (ops.start..ops.end).map(|seq| Op { chain: ops.chain, seq }));
            ops.filter(|&op| !history.is_aside(op))
        };
        let taken = BTreeSet::from_iter(interval.edits.iter().map(|ops| history.chain(ops.chain).run));
        let mut found = Vec::<UnderWay>::new();
        for &open in taken.iter().filter(|&&run| !history.has_closed_within(run, &interval.ends)) {
            let by = &history.run(open).opening.signature;
            let is_key = |op: Op| {
                let written = history.written(op.into());
                written.len() == 1 && history.row_before(written.first()).is_some()
            };
            let is_typing = by.automatic && by.kind != AuthorKind::Agent && edits_of(open).any(is_key);
            let lead_in = |&run: &RunIx| {
                let earlier = history.unfinished_before(edits_of(run).next()?)?;
                let is_own = history.run(earlier).opening.signature.author == by.author;
                (is_own && earlier != run && taken.contains(&earlier)).then_some(earlier)
            };
            for run in std::iter::successors(Some(open), lead_in).take(taken.len()).map(|run| history.run(run).id) {
                match found.iter_mut().find(|it| it.run == run) {
                    Some(known) => known.is_typing |= is_typing,
                    None => found.push(UnderWay { run, is_typing }),
                }
            }
        }
        found.sort_by_key(|it| (self.signature(it.run).map(|by| by.time_ms), it.run));
        Ok(found)
    }
}

impl History {
    pub(crate) fn has_closed_within(&self, run: RunIx, ends: &Cuts) -> bool {
        let has_all = |&chain: &_| cut_of(ends, chain) >= self.chain(chain).next_seq;
        self.run(run).closed_ms.is_some() && self.run(run).chains.iter().all(has_all)
    }

    /// The run that wrote the character at which an edit goes on, unless that ends a sentence.
    fn unfinished_before(&self, edit: Op) -> Option<RunIx> {
        let site: Slot = Some(self.site(edit)).filter(|slot| (slot.chain as usize) < self.chains.len())?;
        let is_end = |c: char| is_line_end(c) || ".!?。".contains(c);
        (!is_end(self.char(site))).then(|| self.chain(site.chain).run)
    }

    /// Some edits without those of the runs to leave. What stands taken back of those stays among them, since a restore
    /// cancels the steps that hold it.
    pub(crate) fn leaving(&self, edits: Vec<Ops>, leave: &[RunId], ends: &Cuts) -> Result<Vec<Ops>, Error> {
        let runs = leave.iter().map(|&run| self.find_run(run)).collect::<Result<BTreeSet<_>, _>>()?;
        let is_held = |&target: &u32| {
            !self.targets[target as usize].own
                && self.level_among(target, |op| op.seq < cut_of(ends, op.chain)) % 2 == 1
        };
        let held = runs.iter().flat_map(|&run| self.targets_in(run)).filter(is_held);
        let held = Ops::normalize(held.flat_map(|target| self.target_ops(&self.targets[target as usize])));
        let left = Vec::from_iter(edits.iter().copied().filter(|ops| runs.contains(&self.chain(ops.chain).run)));
        Ok(without(&edits, &without(&left, &held)))
    }
}
