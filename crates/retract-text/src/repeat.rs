//! Recognises a change of several splices that is sent again, as a client does for all its unsaved ones when it moves.
//!
//! Each splice is planned on the text that the one before it left, so finding a change's name takes applying it, on a
//! copy of the whole document. But if the change is held already, stepping through its operations does as well.

use smallvec::SmallVec;

use crate::edit::Footing;
use crate::history::Path;
use crate::local::{ChainIx, Op};
use crate::state::Watch;
use crate::{ChangeId, Document, Edit};

impl Document {
    /// The held change that an edit would make again. It may miss one, which only costs the copy.
    pub(crate) fn repeated(&mut self, footing: &Footing, edit: &Edit) -> Option<ChangeId> {
        let (history, Path { run, prev, seq, .. }) = (&self.history, footing.path);
        let held = |op: &Op| history.chain(op.chain).numbers::<true>().contains(&seq) && history.prev(*op) == prev;
        let alike = |op: &Op| {
            let ops = history.graph.change_of(history.lv(*op));
            let parents = history.graph.parents(ops.end - 1);
            (ops.len(), parents.len(), history.key_of(ops.end - 1))
                == (edit.splices.len(), footing.parents.len(), edit.key)
                && footing.parents.iter().all(|parent| parents.binary_search(parent).is_ok())
        };
        let firsts = history.run(run).chains.iter().map(|&chain| Op { chain, seq });
        let candidates: SmallVec<[Op; 2]> = firsts.filter(held).filter(alike).collect();
        let first = candidates.into_iter().find(|first| {
            let base = self.cuts.clone();
            let same = self.plans_as(first.chain, footing.path, edit);
            self.look_at(base, &mut Watch::Nothing);
            same
        })?;
        Some(self.history.id(self.history.lv(first)))
    }

    /// Whether an edit's splices come out as the operations of `chain` from `path` on. Looks at those that do.
    fn plans_as(&mut self, chain: ChainIx, path: Path, edit: &Edit) -> bool {
        let mut burst = self.burst(&path);
        let same = edit.splices.iter().zip(path.seq..).all(|(splice, seq)| {
            let held = self.history.chain(chain).operation(chain, seq);
            let fits = self.check_splices(std::slice::from_ref(splice), edit.unit).is_ok();
            if !fits || self.plan(&burst, &path, splice, edit.unit).as_ref() != Some(&held) {
                return false;
            }
            burst.absorb(&self.history, Op { chain, seq }, &held);
            let mut cuts = self.cuts.clone();
            cuts.iter_mut().filter(|cut| cut.chain == chain).for_each(|cut| cut.seq = seq + 1);
            self.look_at(cuts, &mut Watch::Nothing);
            true
        });
        self.runs[path.run as usize].burst = Some(burst);
        same
    }
}
