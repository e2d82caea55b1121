//! What a run has itself written beyond one of its changes, or beyond a version.

use crate::checkout::Watch;
use crate::local::{Op, Ops, RunIx, Target};
use crate::{ChangeId, Document, Error, RunId, Version};

impl Document {
    /// Whether the run has edits that `version` lacks. Costs in proportion to the changes since.
    pub fn lacks_edits_of(&self, version: &Version, run: RunId) -> Result<bool, Error> {
        Ok(self.has_edits(&self.beyond(self.find_edit_run(run)?, &self.cuts_at(version)?)))
    }

    /// Whether a change's run has edits that the change had not seen. Costs in proportion to the changes since.
    pub fn has_later_edits(&self, change: &ChangeId) -> Result<bool, Error> {
        self.lacks_edits_of(&(*change).into(), change.run)
    }

    /// Whether a change was made on more than `base` and its run's opening. Costs in proportion to the changes between.
    pub fn builds_beyond(&self, change: &ChangeId, base: &Version) -> Result<bool, Error> {
        let (history, graph) = (&self.history, &self.history.graph);
        let mut known = history.find_version(base)?;
        known.push(history.lv(history.opening(self.find_edit_run(change.run)?)));
        Ok(graph.parents(history.find_change(change)?.1).iter().any(|&parent| !graph.reaches(&known, parent)))
    }

    /// The present text without a change and the later edits of its run, and without those later edits alone.
    pub fn texts_around(&mut self, change: &ChangeId) -> Result<[String; 2], Error> {
        let (run, history) = (self.find_edit_run(change.run)?, &self.history);
        let last = history.find_change(change)?.1;
        let targets = [&history.graph.parents(last)[..], &[last]].map(|heads| self.beyond(run, &history.cuts(heads)));
        Ok(targets.map(|target| {
            let targets: Vec<_> = self.has_edits(&target).then_some(target).into_iter().collect();
            self.present.suppose(&self.history, &targets, &[], &mut Watch::Nothing);
            let text = self.text();
            self.present.suppose(&self.history, &[], &targets, &mut Watch::Nothing);
            text
        }))
    }

    /// A run's operations from these cuts on.
    fn beyond(&self, run: RunIx, cuts: &[Op]) -> Target {
        let own = cuts.iter().filter(|cut| self.history.chain(cut.chain).run == run);
        let rest = |cut: &Op| Ops { chain: cut.chain, start: cut.seq, end: self.history.chain(cut.chain).next_seq };
        Target { run, edits: Ops::normalize(own.map(rest)), own: false }
    }

    /// A target that lists nothing would mean the whole run.
    fn has_edits(&self, target: &Target) -> bool {
        !target.edits.is_empty() && !self.view().edits_in(target).is_empty()
    }
}
