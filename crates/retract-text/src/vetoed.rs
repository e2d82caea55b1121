//! A veto counts for good, also once a restore has taken its edit back. So the restore does again what the veto has ended.
//!
//! That is mostly a move by copy, paste and delete. It stays a copy and a deletion of its mover's, which the restore makes
//! show as the move did. It needs those two, so a revert of either ends that.

use std::collections::BTreeSet;

use crate::checkout::{Form, OpSet, Standing, View};
use crate::history::History;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Slots};

fn each(ops: Ops) -> impl Iterator<Item = Op> {
    (ops.start..ops.end).map(move |seq| Op { chain: ops.chain, seq })
}

impl History {
    /// The operations that yield to a veto among some edits, and are not among them.
    pub(crate) fn vetoed_by(&self, edits: &[Ops]) -> BTreeSet<Op> {
        let (own, mut ended) = (OpSet::new(self, edits.iter().copied()), BTreeSet::new());
        for &Ops { chain, start, end } in edits {
            self.chain(chain).each_effect(start..end, |_, effect| {
                if let Effect::Op(Link::Vetoes, edit) = effect {
                    let yields =
                        |&op: &Op| !own.holds(op) && self.effects(op).contains(&Effect::Op(Link::Unless, edit));
                    ended.extend(self.needing(edit.into()).filter(yields));
                }
            });
        }
        ended
    }
}

impl View<'_> {
    /// What does again the work that some operations do in this version.
    pub(crate) fn in_place_of_all(self, ended: BTreeSet<Op>) -> Vec<Operation<'static>> {
        self.in_effect(ended).into_iter().flat_map(|op| self.in_place_of(op)).collect()
    }

    fn in_effect(self, ops: impl IntoIterator<Item = Op>) -> Vec<Op> {
        let mut ops = Vec::from_iter(ops.into_iter().filter(|&op| self.standing(op) == Standing::InEffect));
        ops.sort_by(|a, b| self.history.by_age(a, b));
        ops
    }

    /// Keeps, covers and moves that do what one of those does here, with all that rests on it.
    fn in_place_of(self, ended: Op) -> Vec<Operation<'static>> {
        let history = self.history;
        let restated = |effect: &Effect| match *effect {
            Effect::Target(Link::Restates, target) => &history.targets[target as usize].edits[..],
            _ => &[],
        };
        let halves = Vec::from_iter(history.effects(ended).iter().flat_map(restated).copied().flat_map(each));
        let own_edit = history.edit_of(ended);
        let edits = halves.iter().copied().filter(|&op| !history.is_aside(op));
        let edits = Vec::from_iter(edits.chain(Some(own_edit).filter(|&edit| edit != ended)));
        let mut all = Vec::from_iter(halves.iter().flat_map(|&op| self.withdrawing_by_marks(op, &halves)));
        let resting = self.in_effect(history.needing(ended.into()).chain([ended]));
        all.extend(resting.into_iter().map(|op| self.repeating(op)));
        all.retain(|effects| !effects.is_empty());
        let needs = edits.iter().map(|&op| Effect::Op(Link::Needs, op));
        let operation =
            |effects| Operation::with([Aside::Upkeep.effect()].into_iter().chain(effects).chain(needs.clone()));
        all.into_iter().map(operation).collect()
    }

    /// Hides what an operation wrote. What it hid shows again for as long as its writer is in effect.
    fn withdrawing_by_marks(self, op: Op, with: &[Op]) -> Vec<Vec<Effect>> {
        let (history, written) = (self.history, self.history.written(op.into()));
        let mut all = vec![Vec::from_iter((!written.is_empty()).then_some(Effect::Cover(written)))];
        let hidden = self.effects_of(op).into_iter().filter_map(|effect| match effect {
            Effect::Delete(slots) | Effect::Cover(slots) => Some(slots),
            _ => None,
        });
        let hidden = Vec::from_iter(hidden.flat_map(|slots| self.text_among(slots)).flat_map(Slots::each));
        for row in hidden.chunk_by(|&one, &next| one.n + 1 == next.n && history.writer(one) == history.writer(next)) {
            let keep = Effect::Keep(Slots { end: row[0].n + row.len() as u32, ..row[0].into() });
            let needs = Effect::Op(Link::Needs, history.writer(row[0]));
            all.push([keep].into_iter().chain(with.iter().copied().map(Effect::Excuse)).chain([needs]).collect());
        }
        all
    }

    /// Shows what an operation wrote, hides what it hid, and moves what it moved.
    fn repeating(self, op: Op) -> Vec<Effect> {
        let again = self.effects_of(op).into_iter().filter_map(|effect| match effect {
            Effect::Delete(slots) => Some(Effect::Cover(slots)),
            Effect::Cover(_) | Effect::Inherit(_) | Effect::Keep(_) | Effect::Excuse(_) | Effect::Slot(..) => {
                Some(effect)
            }
            _ => None,
        });
        self.text_among(self.history.written(op.into())).into_iter().map(Effect::Keep).chain(again).collect()
    }

    fn effects_of(self, op: Op) -> Vec<Effect> {
        let mut effects = Vec::new();
        self.history.chain(op.chain).each_effect(op.seq..op.seq + 1, |_, effect| effects.push(effect));
        effects
    }

    /// Without markers, and without the soft spaces that do not show.
    fn text_among(self, slots: Slots) -> Vec<Slots> {
        let none = OpSet::EMPTY;
        let stretches = Some(slots).filter(|it| !it.is_empty()).into_iter().flat_map(|it| self.stretches_in(it, &none));
        Slots::normalize(stretches.filter(|it| it.form == Form::Text || it.visible).map(|it| it.slots)).into_vec()
    }
}
