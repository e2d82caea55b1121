//! Putting a document that has taken in a long backlog in the place of the one that it was copied from.
//!
//! Every version that writers know is then far in its past. So it keeps its *predecessor* for a while, which builds the
//! changes for edits at those bases: a change is a function of its request and base.

use crate::checkout::Watch;
use crate::history::{Cuts, add_cut};
use crate::local::{Op, RunIx};
use crate::{Document, Edit, Error, Patches, Received, RunId, Version, Written};

impl Document {
    /// Keeps `old`, all of which this document must hold, until no writer has needed it for a while.
    pub fn succeed(&mut self, mut old: Self) {
        old.pool = Default::default();
        self.pool.predecessor = Some((Box::new(old), self.history.graph.len));
    }

    /// The patches that lead from the text of `old`, all of which this document must hold, to the present one.
    pub fn patches_from(&mut self, old: &Self) -> Result<Patches, Error> {
        let cuts = self.cuts_by_length(old).map_or_else(|| self.cuts_at(&old.version()), Ok)?;
        self.present.look_at(&self.history, cuts, &mut Watch::Nothing);
        let mut patches = Patches::new();
        self.present.look_at(&self.history, Cuts::new(), &mut Watch::patches(&mut patches));
        Ok(patches)
    }

    /// What `old` lacks, without a walk over the backlog. `None` if it has only a part of a run that forked.
    fn cuts_by_length(&self, old: &Self) -> Option<Cuts> {
        let length = |document: &Self, run: RunIx| -> u32 {
            let chains = document.history.run(run).chains.iter();
            chains.map(|&chain| document.history.chain(chain).numbers::<true>().len() as u32).sum()
        };
        let mut cuts = Cuts::new();
        for (index, run) in self.history.runs.iter().enumerate() {
            let held = old.history.find_run(run.id).map_or(0, |run| length(old, run));
            if held < length(self, index as RunIx) {
                let [chain] = run.chains[..] else { return None };
                add_cut(&mut cuts, Op { chain, seq: held });
            }
        }
        Some(cuts)
    }

    /// How many operations an edit in `run` at `base` has to step back over.
    pub fn operations_behind(&self, run: RunId, base: &Version) -> Result<u64, Error> {
        let old = self.pool.predecessor.as_ref().map(|(old, _)| &**old);
        old.filter(|old| old.knows(run, base)).unwrap_or(self).operations_since(base)
    }

    fn knows(&self, run: RunId, base: &Version) -> bool {
        self.holds(base) && self.history.find_run(run).is_ok()
    }

    /// `None` if there is no predecessor that can make the edit. This document then has the last word on it.
    #[cold]
    pub(crate) fn edit_on_predecessor(&mut self, run: RunIx, edit: &Edit) -> Option<Written> {
        let allowed = self.takes_edits(run);
        let (old, needed_at) = self.pool.predecessor.as_mut()?;
        edit.base.filter(|base| old.knows(edit.run, base))?;
        let written = old.edit_here(old.find_edit_run(edit.run).ok()?, edit, allowed).ok()?;
        *needed_at = self.history.graph.len;
        let received = written.change.as_ref().map(|change| self.receive(change));
        match received.transpose().expect("a document holds all that its predecessor does") {
            Some(Received::Applied(patches)) => Some(Written { patches, ..written }),
            Some(Received::Duplicate) | None => Some(Written::retry(written.id)),
        }
    }
}
