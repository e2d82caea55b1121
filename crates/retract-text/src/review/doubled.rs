//! Marks the edits that one keyed request became on peers that could not hear of each other. None is hidden, since a
//! colleague's saved words may stand in any.

use std::collections::BTreeMap;

use super::check::Mark;
use super::meter::affords;
use crate::Why;
use crate::checkout::{Standing, View};
use crate::local::{Lv, Ops, RunIx, Target};

/// Looking at one copy costs as much as reading this many characters.
const COPY_STEPS: usize = 50;

impl View<'_> {
    /// The edits that carry one key, while more than one of them is in effect.
    pub(super) fn doubled(self) -> Vec<Mark> {
        let mut by_run = BTreeMap::<RunIx, Vec<Ops>>::new();
        for copies in self.history.copies.values().take_while(|copies| affords(COPY_STEPS * copies.len())) {
            let standing = copies.iter().filter_map(|&(change, key)| Some((key, self.edit_in_effect(change)?)));
            let standing = Vec::from_iter(standing);
            for &(_, ops) in standing.iter().filter(|own| standing.iter().filter(|it| it.0 == own.0).count() > 1) {
                by_run.entry(self.history.chain(ops.chain).run).or_default().push(ops);
            }
        }
        let traces = |(run, edits)| self.traces_of(Target { run, edits: Ops::normalize(edits), own: false });
        self.marks_at(by_run.into_iter().flat_map(traces).collect(), Why::Repeated)
    }

    fn edit_in_effect(self, change: Lv) -> Option<Ops> {
        let all = self.history.graph.change_of(change);
        let first = self.history.graph.op(all.start);
        let ops = Ops { chain: first.chain, start: first.seq, end: first.seq + all.len() as u32 };
        let is_edit = first != self.history.opening(self.history.chain(first.chain).run);
        (is_edit && self.standings_of(ops).any(|(standing, _)| standing == Standing::InEffect)).then_some(ops)
    }
}
