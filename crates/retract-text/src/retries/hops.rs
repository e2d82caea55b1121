//! A hop writes the word that is being typed again. Whoever deleted its letters meanwhile deletes the new ones too.
//!
//! As for copies, every server writes the same change for that once it holds both edits.

use crate::change::RULES;
use crate::checkout::{MarkKind, OpSet, View};
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Slot, Slots};
use crate::rules::deleted;
use crate::{Document, Written};

impl View<'_> {
    fn deleted_by(self, op: Op) -> Vec<Slots> {
        let mut all = Vec::new();
        self.history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| all.extend(deleted(&effect)));
        all
    }

    fn is_upkeep(self, op: Op) -> bool {
        self.history.is_aside(op) && self.history.effects(op).contains(&Aside::Upkeep.effect())
    }

    /// Each letter that a hop deleted, with the one that it wrote for it. Stored text of other rules stays as it read.
    fn rewritten_by(self, op: Op) -> Option<Vec<(Slot, Slot)>> {
        let (history, new) = (self.history, self.history.written(op.into()));
        (self.is_upkeep(op) && history.run_of(op.chain).opening.rules == RULES).then_some(())?;
        let old: Vec<Slot> = self.deleted_by(op).into_iter().flat_map(Slots::each).collect();
        let is_same = old.iter().map(|&slot| history.char(slot)).eq(new.each().map(|slot| history.char(slot)));
        (is_same && !old.is_empty()).then(|| old.into_iter().zip(new.each()).collect())
    }

    /// The slot that hops in effect have written for one, or else itself.
    pub(crate) fn after_hops(self, slot: Slot) -> Slot {
        let deleters =
            self.marks().of_kind(self.fragment(self.point_before(slot).at).marks(), slot.n, MarkKind::Delete);
        let hops = deleters.filter(|&op| self.acts(MarkKind::Delete, op) && self.is_upkeep(op));
        let new = hops.filter_map(|op| Some((op, self.rewritten_by(op)?.into_iter().find(|&(old, _)| old == slot)?.1)));
        new.min_by(|(a, _), (b, _)| self.history.by_age(a, b)).map_or(slot, |(_, new)| self.after_hops(new))
    }

    /// The hops and deletions that raced on what some operations delete.
    fn raced_hops(self, Ops { chain, start, end }: Ops) -> Vec<(Op, Op)> {
        let (history, mut pairs, none) = (self.history, Vec::new(), OpSet::EMPTY);
        history.chain(chain).each_effect(start..end, |_, effect| {
            for one in deleted(&effect).into_iter().flat_map(|slots| self.stretches_in(slots, &none)) {
                let deleters = |n| self.marks().of_kind(one.marks, n, MarkKind::Delete);
                let has_hop = |&n: &u32| deleters(n).nth(1).is_some() && deleters(n).any(|op| self.is_upkeep(op));
                for n in (one.slots.start..one.slots.end).take_while(has_hop) {
                    let both = deleters(n).flat_map(|hop| deleters(n).map(move |deletion| (hop, deletion)));
                    pairs.extend(both.filter(|(hop, deletion)| hop != deletion));
                }
            }
        });
        pairs.sort_unstable();
        pairs.dedup();
        pairs.retain(|&(hop, deletion)| {
            self.rewritten_by(hop).is_some()
                && self.rewritten_by(deletion).is_none()
                && history.are_concurrent(hop, deletion)
        });
        pairs
    }
}

impl Document {
    pub(super) fn follow_hops(&mut self) -> Option<Written> {
        while self.history.reconciling.hops_read < self.history.graph.len {
            let (graph, from) = (&self.history.graph, self.history.reconciling.hops_read);
            let index = graph.segment_of(from);
            let (first, end) = (graph.op(from), graph.segment_end(index));
            let (ops, has_raced) =
                (Ops { end: first.seq + (end - from), ..first.into() }, !graph.segments[index].leads());
            if has_raced {
                let raced = self.view().raced_hops(ops);
                self.history.reconciling.raced_hops.extend(raced);
            }
            if has_raced || self.history.is_of_reviewer(first) {
                let runs = self.runs_with_scraps(ops);
                self.history.reconciling.scraps_due.extend(runs);
            }
            self.history.reconciling.hops_read = end;
        }
        while let Some((hop, deletion)) = self.history.reconciling.raced_hops.pop() {
            let (view, mut operation) = (self.view(), Operation::with([Aside::Upkeep.effect()]));
            let gone = OpSet::of_slots(view.deleted_by(deletion));
            for (_, new) in view.rewritten_by(hop).into_iter().flatten().filter(|&(old, _)| gone.wrote(old)) {
                operation.delete(new.into());
            }
            operation.effects.push(Effect::Op(Link::Needs, deletion));
            let basis = [hop, deletion].map(|op| self.history.change_at(op));
            if let Some(written) = self.write_apart(deletion, &[operation], basis.into()) {
                return Some(written);
            }
        }
        None
    }
}
