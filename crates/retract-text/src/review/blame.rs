//! Who is responsible for an entry of a report.

use std::cmp::Ordering;

use rustc_hash::FxHashMap;

use crate::ChangeId;
use crate::checkout::{Standing, View};
use crate::local::{Op, Ops};

pub(super) struct Blame<'a> {
    document: View<'a>,
    upholders: FxHashMap<Op, Op>,
}

impl<'a> Blame<'a> {
    pub fn new(document: View<'a>) -> Self {
        Self { document, upholders: FxHashMap::default() }
    }

    /// An order that every replica agrees on, oldest first.
    fn by_age(&self, a: &Op, b: &Op) -> Ordering {
        let history = &self.document.history;
        let age = |op: &Op| (history.clock(*op), history.run_of(op.chain).id, op.seq);
        age(a).cmp(&age(b)).then_with(|| history.fork_order(a.chain, b.chain))
    }

    /// The operation in effect because of which a cover acts: itself, or an heir.
    pub fn upholder(&mut self, cover: Op) -> Op {
        let (mut op, mut passed) = (cover, Vec::new());
        while self.document.standing(op) != Standing::InEffect {
            let heir = self.document.marks.heirs(op).iter().min_by(|a, b| self.by_age(a, b));
            passed.push(op);
            op = *self.upholders.get(&op).or(heir).expect("a cover that acts is in effect or has an heir");
        }
        self.upholders.extend(passed.into_iter().map(|earlier| (earlier, op)));
        op
    }

    /// The reverts that hold an operation, or the operation itself if its author withdrew it.
    pub fn holders(&self, op: Op) -> Vec<Op> {
        let document = self.document;
        if document.standing(op) == Standing::Withdrawn {
            return vec![op];
        }
        let holds = |target: &&u32| {
            let edits = &document.history.targets[**target as usize].edits;
            document.level(**target) % 2 == 1
                && (edits.is_empty() || edits.iter().any(|ops| ops.overlap(Ops::from(op)) > 0))
        };
        let targets = &document.history.run_of(op.chain).targets;
        targets.iter().filter(holds).filter_map(|&target| document.level_writer(target)).collect()
    }

    /// Each author among some operations, with the earliest of their changes.
    pub fn authors(&self, mut ops: Vec<Op>) -> Vec<(String, ChangeId)> {
        let history = &self.document.history;
        let author = |op: &Op| &history.run_of(op.chain).opening.signature.author;
        ops.sort_unstable();
        ops.dedup();
        ops.sort_by(|a, b| author(a).cmp(author(b)).then_with(|| self.by_age(a, b)));
        ops.dedup_by_key(|op| author(op));
        ops.iter().map(|op| (author(op).clone(), history.id(history.lv(*op)))).collect()
    }
}
