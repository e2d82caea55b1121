//! Keys that have left the run's text as it was: those that were mended, and those that erased a soft space.
//!
//! They have claims like any key. A revert of their passage would leave those behind, so the passage holds them.

use super::meter::spend;
use super::passages::Group;
use super::scene::{Scene, without};
use crate::checkout::Form;
use crate::local::{Aside, Effect, Link, Op, Ops};

/// The edit before an idle key is looked for past so many operations.
const MOST_PASSED: usize = 256;

impl Scene<'_> {
    pub(super) fn add_idle_keys(&self, groups: &mut [Group]) {
        let history = self.view.history;
        let all = groups.iter().enumerate().flat_map(|(index, it)| it.edits.iter().map(move |&ops| (ops, index)));
        let mut placed: Vec<(Ops, usize)> = all.collect();
        placed.sort_unstable();
        let group_of = |op: Op| {
            let next = placed.get(placed.partition_point(|(ops, _)| (ops.chain, ops.end) <= (op.chain, op.seq)));
            next.filter(|(ops, _)| ops.overlap(op.into()) > 0).map(|&(_, index)| index)
        };
        let earlier = |op: Op| std::iter::successors(Some(op), |&op| history.prev(op)).inspect(|_| spend(1));
        let mut added = Vec::new();
        // A mend that has touched nothing else goes with the edit before it.
        for (mend, keys) in self.mends() {
            let index = earlier(mend).take(MOST_PASSED).find_map(group_of);
            let keys = keys.iter().copied().chain([mend.into()]).map(|ops| history.whole_edits(ops));
            added.extend(keys.filter_map(|ops| Some((index?, ops))));
        }
        for &(ops, index) in &placed {
            let first = Op { chain: ops.chain, seq: ops.start };
            let Some(key) = history.prev(first).map(|last| history.whole_edits(last.into())) else { continue };
            let start = Op { chain: key.chain, seq: key.start };
            let goes_on = || {
                history.chain(first.chain).erasing_step(first.seq) != 0
                    || history.prev(start).and_then(group_of) == Some(index)
            };
            added.extend(
                (group_of(start).is_none() && self.erases_soft_space(start) && goes_on()).then_some((index, key)),
            );
        }
        added.sort_unstable();
        let placed = Ops::normalize(placed.iter().map(|&(ops, _)| ops));
        let left = without(&self.scope.named.ops, &placed);
        for keys in added.chunk_by(|a, b| a.0 == b.0) {
            let (edits, keys) = (&mut groups[keys[0].0].edits, Ops::normalize(keys.iter().map(|&(_, ops)| ops)));
            *edits = Ops::normalize(edits.iter().copied().chain(without(&keys, &without(&keys, &left))));
        }
    }

    /// Each operation that has mended a word, with the keys that it has withdrawn.
    fn mends(&self) -> impl Iterator<Item = (Op, &[Ops])> {
        let history = self.view.history;
        let targets = self.scope.runs.keys().flat_map(|&run| history.withdrawals(run)).inspect(|_| spend(1));
        targets.flat_map(move |&target| {
            let keys = &history.targets[target as usize].edits[..];
            let is_mend = move |op: &&Op| {
                // A plan that was given up is withdrawn within its own change.
                let change = history.graph.change_of(history.lv(**op));
                history.is_claim(**op, Aside::Upkeep)
                    && history.effects(**op).contains(&Effect::Target(Link::Restates, target))
                    && keys.iter().any(|ops| history.lv(Op { chain: ops.chain, seq: ops.start }) < change.start)
                    && self.scope.named.holds(**op)
            };
            history.uses(target).links.iter().filter(is_mend).map(move |&op| (op, keys))
        })
    }

    fn erases_soft_space(&self, op: Op) -> bool {
        let (view, mut erases) = (self.view, false);
        view.history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| {
            if let Effect::Delete(slots) = effect {
                erases |= matches!(view.fragment(view.point_before(slots.first()).at).form(), Form::Soft | Form::Ready);
            }
        });
        erases
    }
}
