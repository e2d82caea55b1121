//! Keys that have left the run's text as it was: those that were mended, those that a hop wrote again, and those that
//! erased a soft space.
//!
//! They have claims like any key. A revert of their passage would leave those behind, so the passage holds them.

use rustc_hash::FxHashMap;

use super::meter::spend;
use super::passages::Group;
use super::scene::{Scene, without};
use crate::checkout::{Form, MarkKind, Stretch};
use crate::local::{Aside, Effect, Link, Op, Ops, Slots};
use crate::rules::deleted;

/// The edit before an idle key is looked for past so many operations.
const MOST_PASSED: usize = 256;

impl Scene<'_> {
    /// Takes out the letters that hops have left behind, which would tie a passage to the hidden text that it hopped over.
    /// Returns each hop with the edits that wrote those.
    pub(super) fn take_hopped_keys(&mut self) -> Vec<(Op, Ops)> {
        let (view, history, mut hopped) = (self.view, self.view.history, Vec::new());
        let mut touched = std::mem::take(&mut self.touched);
        touched.retain(|one| {
            let Stretch { slots, marks, visible, .. } = one.stretch;
            let mut deleters = view.marks().of_kind(marks, slots.start, MarkKind::Delete);
            let is_left = one.wrote && one.deleted && !visible;
            let hop = deleters.next().filter(|&op| is_left && self.is_hop(op) && deleters.next().is_none());
            let Some(hop) = hop else { return true };
            let keys =
                history.effects(hop).iter().filter_map(deleted).flat_map(Slots::each).map(|it| history.writer(it));
            let mut keys = keys.inspect(|_| spend(1));
            // A key that also deleted something belongs with that.
            if keys.any(|key| !self.is_hop(key) && history.effects(key).iter().any(|it| deleted(it).is_some())) {
                return true;
            }
            hopped.extend(slots.each().map(|slot| (hop, history.whole_edits(history.writer(slot).into()))));
            false
        });
        self.touched = touched;
        hopped
    }

    fn is_hop(&self, op: Op) -> bool {
        let history = self.view.history;
        self.scope.named.holds(op) && history.is_claim(op, Aside::Upkeep) && !history.written(op.into()).is_empty()
    }

    pub(super) fn add_idle_keys(&self, groups: &mut [Group], hopped: &[(Op, Ops)]) {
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
        // A hop's own letters may have hopped on.
        let ops = |keys: Ops| (keys.start..keys.end).map(move |seq| Op { chain: keys.chain, seq });
        let next = hopped.iter().flat_map(|&(hop, keys)| ops(keys).map(move |op| (op, hop)));
        let next: FxHashMap<Op, Op> = next.filter(|(op, hop)| history.clock(*op) < history.clock(*hop)).collect();
        for &(hop, keys) in hopped {
            let mut hops = std::iter::successors(Some(hop), |hop| next.get(hop).copied());
            added.extend(hops.find_map(group_of).map(|index| (index, keys)));
        }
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
