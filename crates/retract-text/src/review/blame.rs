//! Who is responsible for an entry of a report.

use rustc_hash::FxHashMap;

use super::lens::holds;
use crate::ChangeId;
use crate::checkout::{Standing, View};
use crate::local::{Aside, Effect, Link, Op};

pub(super) struct Blame<'a> {
    view: View<'a>,
    upholders: FxHashMap<Op, Op>,
}

impl<'a> Blame<'a> {
    pub fn new(view: View<'a>) -> Self {
        Self { view, upholders: FxHashMap::default() }
    }

    /// The operation in effect because of which a cover acts: itself, or an heir.
    pub fn upholder(&mut self, cover: Op) -> Op {
        let (mut op, mut passed) = (cover, Vec::new());
        while self.view.standing(op) != Standing::InEffect {
            let heir = self.view.marks().heirs(op).iter().min_by(|a, b| self.view.history.by_age(a, b));
            passed.push(op);
            op = *self.upholders.get(&op).or(heir).expect("a cover that acts is in effect or has an heir");
        }
        self.upholders.extend(passed.into_iter().map(|earlier| (earlier, op)));
        op
    }

    /// The edit for whose sake a repair was written, or else the operation itself.
    pub fn cause(&self, op: Op) -> Op {
        let needed = |effect: &Effect| if let Effect::Op(Link::Needs, edit) = *effect { Some(edit) } else { None };
        let is_repair = self.view.history.is_claim(op, Aside::Upkeep);
        self.view.history.effects(op).iter().filter(|_| is_repair).find_map(needed).unwrap_or(op)
    }

    /// The reverts that hold an operation, or else the operation itself.
    pub fn holders(&self, op: Op) -> Vec<Op> {
        let (view, targets) = (self.view, &self.view.history.run_of(op.chain).targets);
        let holds =
            |target: &&u32| view.level(**target) % 2 == 1 && holds(view, &view.history.targets[**target as usize], op);
        let reverts: Vec<Op> = targets.iter().filter(holds).filter_map(|&target| view.level_writer(target)).collect();
        if reverts.is_empty() || view.standing(op) == Standing::Withdrawn { vec![op] } else { reverts }
    }
}

impl<'a> View<'a> {
    /// Who a report says wrote an operation. Whoever brought a file in did not write the changes in it.
    pub(super) fn author(self, op: Op) -> &'a str {
        let is_outside = self.history.attribute_of(self.history.chain(op.chain).run, crate::OUTSIDE).is_some();
        if is_outside { "the other side" } else { &self.history.run_of(op.chain).opening.signature.author }
    }

    /// The earliest of each author's operations, by author.
    pub(super) fn earliest(self, ops: impl IntoIterator<Item = Op>) -> Vec<Op> {
        let mut ops: Vec<Op> = ops.into_iter().collect();
        ops.sort_unstable();
        ops.dedup_by_key(|op| op.chain);
        ops.sort_by(|a, b| self.author(*a).cmp(self.author(*b)).then_with(|| self.history.by_age(a, b)));
        ops.dedup_by_key(|op| self.author(*op));
        ops
    }

    pub(super) fn authors(self, ops: impl IntoIterator<Item = Op>) -> Vec<String> {
        self.earliest(ops).into_iter().map(|op| self.author(op).to_owned()).collect()
    }

    /// The names of the changes that hold some operations. They are hashed in order, so each old block is hashed once.
    pub(super) fn changes_of(self, ops: impl Iterator<Item = Op>) -> FxHashMap<Op, ChangeId> {
        let mut ops: Vec<_> = ops.map(|op| (self.history.lv(op), op)).collect();
        ops.sort_unstable();
        ops.dedup();
        let name = |(lv, op)| {
            let known = self.shelf().change_of(op);
            let id = known.unwrap_or_else(|| self.history.id(lv));
            self.shelf().keep_change(op, id);
            (op, id)
        };
        ops.into_iter().map(name).collect()
    }
}
